# An early release made a recovery deny its loss

## Found

By a model that tested the operator's tools.

## Symptom

`recover --release` ran while the index was being restored. The recovery then printed "Nothing was changed", although 5 or 6 acknowledged PUTs were lost. It also retired no old replica.

## Cause

The release had no guard, and the recovery took an absent hold to mean that nothing was recovered.

## Fix

The release is refused while keys are lost or undecided, or a recovered range is not in the header. A recovery that has restored a group finishes and reports, whatever the hold.

## Test

`TestReleaseIsRefusedDuringARecovery`.

## Cost

A release needs a quorum of every range.
