# `undelete` copied another owner's objects, or found no deleted bucket

## Found

By a model that audited recovery.

## Symptom

A bucket was deleted, and another owner created one of the same name. `undelete` copied the first owner's objects into it.
After 200 revocations of access keys, the command found no deleted bucket, restored nothing and reported no error.

## Cause

It selected deleted buckets by name alone, from the tombstones of the cluster map. The map keeps only the latest 100 to 200.

## Fix

A source must have the destination's owner; the command prints the others. If the map has dropped tombstones, it also reads the buckets from control's checkpoints
and log, which cover the quarantine period, and reports a gap in that log. Control writes a bucket's row again before it drops it, because a recovery from
surviving replicas can leave its earlier changes out of the log.

Keeping tombstones for the quarantine period was rejected: every node caches the map, and clients would decide its size.

## Test

`TestUndeleteCopiesNoObjectOfAnotherOwner`, `TestUndeleteRestoresABucketAfter200Revocations` and `TestUndeleteRestoresABucketThatOnlySurvivorsOfControlHad`.

## Cost

Once tombstones were dropped, the command also reads the log of control.
