# DeleteBucket dropped all uploads of a range in one command

## Found

By a model that reviewed the code.

## Symptom

None was observed. The time and the memory of that command, on every replica, were bounded only by the size of the range.

## Cause

The last step of the deletion had no limit.

## Fix

From cluster version 5 it drops whole uploads until it has reached 5,000 rows, and the gateway repeats it.

## Test

`TestBucketDeletionDropsWholeUploadsInSteps`, `TestDeleteBucketDropsMoreUploadsThanOneStep`.

## Cost

One round trip per 5,000 rows. A request that times out leaves the other uploads to its retry, as it leaves the other ranges.
