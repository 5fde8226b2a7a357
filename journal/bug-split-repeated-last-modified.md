# An overwrite just after a split repeated Last-Modified

## Found

By a model that tested the fix for a [time floor that ran away](bug-time-floor-ran-away.md).

## Symptom

While a range was dated ahead after a step back, an overwrite within 1.1 s after a split kept the date of the replaced object, and a cache got 304.

## Cause

A split, a start and a snapshot reset the measured age of the time floor.

## Fix

A floor of unknown age advances at once if it is ahead of the confirmation's time.

## Test

`TestOverwriteAfterASplitAdvancesOnlyAFloorThatIsAhead`, `TestModificationTimeDecreasesOnlyAfterCorrection`

## Cost

Each of those events can prolong such a lead by a second.
