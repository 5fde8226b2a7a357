# A release or DeleteBucket could overtake the reconciliation of buckets

## Found

By a model that reviewed the recovery.

## Symptom

After a recovery was interrupted just before it reconciled the buckets, `recover --release` succeeded, and no later `recover` reconciled them. DeleteBucket was accepted too.
By reading, a reconciliation could reopen a bucket whose deletion was decided, and the deleter then removed it with a later, acknowledged object.

## Cause

Nothing recorded that the step was pending. The reconciliation overrides the markers of the deletion protocol, and assumed that no deletion ran.

## Fix

A flag in the header lasts from the start of a recovery until the buckets are reconciled. The release and DeleteBucket are refused meanwhile, and a DeleteBucket
that a recovery has overlapped does not remove the bucket from control. A repeated recovery does not reconcile a bucket twice.

## Test

`TestBucketDeletionAndReleaseWaitForTheReconciliation`

## Cost

DeleteBucket reads the committed map twice more, and gets `SlowDown` during a recovery. It needs cluster version 5.
