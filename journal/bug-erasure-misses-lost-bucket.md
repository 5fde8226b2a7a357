# An erasure misses the rows of a bucket that control has lost

## Found

By a model that fixed the buckets after a recovery.

## Symptom

Control lost the creation of a bucket, and the index kept its object. After an erasure that listed no remaining location, the key was still in the files of the index.

## Cause

A recovery only reports such buckets. Nothing deletes their rows, and the status of an erasure does not know of them.

## Fix

The recovery restores such a bucket as `recovered-ID`, and names it in a warning. Its objects can then be read, deleted and erased like any others.
Deleting the rows at the release was rejected: after an accepted loss of control, they can be the only copy of any number of acknowledged objects.

The rows of a bucket that was lost without a recovery at cluster version 5 stay until the next one.

A model that tested this fix created a bucket with that name first, and the recovery could then never finish. A taken name now gets a suffix
(`TestBucketIsRestoredAlthoughItsNameIsTaken`).

## Test

`TestErasureCoversTheRowsOfABucketThatARecoveryLost`, which now reads and deletes the object before the erasure, and `TestRecoveryRestoresADeletedBucketWhoseObjectsReturn`.

## Cost

It needs cluster version 5, which adds a command and `Bucket.former_name`.
