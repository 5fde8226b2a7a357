# A restored version lacked the default retention

## Found

By a model that tested the operator's tools.

## Symptom

`undelete --to` put a version into a bucket with a default compliance retention, and any access key could delete it. An object of an unversioned bucket got the retention.

## Cause

`RESTORE_VERSION` stored the lock that the version had at its deletion. That is usually none, or one that has ended.

## Fix

The range gives the default retention to a restored version whose own is absent or has ended, from the time of the restoration. Counting from the version's modification time would protect an old version for no time at all.
A governance retention that was bypassed stays, as one that a PUT names would. The rule is the same in the version's own bucket, where the copy of a hidden object has always had the default.

The gateway could have computed the lock without a new field, but from a configuration that can be older than the range's.

## Test

`TestUndeleteGivesTheDefaultRetentionToAVersionWhoseOwnHasEnded`, and the locked destinations of `TestUndeleteMatchesTheModel`.

## Cost

The mutation has a new field, `restoration_ms`, so the fix applies from cluster version 7.
