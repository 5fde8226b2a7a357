# A recovery of control hid that a bucket is versioned

## Found

By a model that tested the recovery on real processes.

## Symptom

Control lost a bucket's first PutBucketVersioning. GetBucketVersioning then reported no state, while DELETE only added markers.

## Cause

The recovery only sent control's state to the ranges, which cannot turn versioning off.

## Fix

For a bucket without a state in control, the recovery reads that of the ranges, and adopts it.

## Test

`TestRecoveryOfControlAdoptsTheVersioningOfTheRanges`

## Cost

One more read per range of each such bucket. It needs cluster version 5.
