# A restored control group can issue a bucket ID twice

## Found

By a model that fixed the detection of restored control groups.

## Symptom

All control voters, on nodes without data drives, were restored from copies that preceded the creation of a bucket. The next bucket, of another owner, got the same ID.

## Cause

Only an extent that was allocated and written after the copies reveals such a rollback.

## Fix

An ID is derived from the cluster time, and the leader adds 20 random bits, so a later bucket has another ID whatever control has forgotten. With a clock that repeats a
millisecond, or that was once far ahead, two IDs collide with a probability of about one in a million. A purely random step was rejected: `undelete` orders buckets by ID.

Of the other IDs, those of access keys are random, and written extents are [found on the drives](bug-restored-control-deletes-later-extents.md).

## Test

`TestRestoredControlWithoutLaterExtentsReissuesNoBucketID`

## Cost

It needs cluster version 5. New bucket IDs have 61 bits, which a JSON parser that uses floating point rounds.
