# A restored control group can issue a bucket ID twice

## Found

By a model that fixed the detection of restored control groups.

## Symptom

All control voters, on nodes without data drives, were restored from copies that preceded the creation of a bucket. The next bucket, of another owner, got the same ID.

## Cause

Only an extent that was allocated and written after the copies reveals such a rollback.

## Fix

Open. None was attempted. It needs a witness of the bucket counter outside control.

## Test

`TestRestoredControlWithoutLaterExtentsReissuesNoBucketID`, marked as expected to fail.

## Cost

None.
