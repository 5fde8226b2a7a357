# The output of `recover` hid or misdated losses

## Found

By a model that followed leads from reading the code.

## Symptom

With a current survivor, the recovery point was printed as `0001-01-01`. From reading: a gap in the log gave exit status 0, and a run that failed after restoring control never printed that recovery point or its gaps.

## Cause

The zero time was formatted like any other, and results were printed only after success.

## Fix

The output names the surviving replicas. A failed run prints what it has restored. Gaps, discarded access keys and lost buckets give exit status 2.

## Test

`TestRecoveryFromSurvivorsPrintsNoZeroTime`, `TestGapInTheLogIsReportedByFinishedAndUnfinishedRecoveries`.

## Cost

Scripts must expect exit status 2.
