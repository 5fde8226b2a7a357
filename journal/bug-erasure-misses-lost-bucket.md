# An erasure misses the rows of a bucket that control has lost

## Found

By a model that fixed the buckets after a recovery.

## Symptom

Control lost the creation of a bucket, and the index kept its object. After an erasure that listed no remaining location, the key was still in the files of the index.

## Cause

A recovery only reports such buckets. Nothing deletes their rows, and the status of an erasure does not know of them.

## Fix

Open. None was attempted. An operator would have to choose between restoring and deleting the bucket.

## Test

`TestErasureCoversTheRowsOfABucketThatARecoveryLost`, marked as expected to fail.

## Cost

None.
