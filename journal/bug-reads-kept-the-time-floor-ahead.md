# Reads kept a range dated in the future after a correction

## Found

By a model that tested the fix for a [time floor that ran away](bug-time-floor-ran-away.md).

## Symptom

Clocks that were 10 minutes ahead were corrected. A range with a key that was overwritten and read still dated new objects 9 minutes ahead.

## Cause

Only the first mutation of an epoch can lower the floor. A reader's confirmation was usually that one, and the leader had raised its time beyond the floor.

## Fix

The leader does not raise a confirmation that would lower the floor.

## Test

`TestConfirmationOfANewerEpochLowersTheFloorAfterACorrection`

## Cost

None.

## A floor that falls one epoch late

This was seen twice. One cause reproduces in `TestFloorFallsInTheNextEpochIfAnUncorrectedWriteIsFirst`: the first write of an epoch still has the uncorrected time.
Later writes of that epoch cannot be told from delayed ones, so the floor falls in the next. Until then, dates do not decrease and overwrites advance them, so no date condition answers wrongly.
