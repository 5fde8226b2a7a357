# One owner can take all 10,000 buckets

**This bug is open.**

## Found

By a model that reviewed the journal. No fix was attempted.

## Symptom

Once one owner has created 10,000 buckets, no other owner can create one.

## Cause

The limit applies to the cluster, because every node caches every bucket, and there is [no quota for an owner](limits-of-access.md#one-owner-can-create-all-10000-buckets).

## Test

`TestOneOwnerCannotTakeAllBuckets` is expected to fail.
