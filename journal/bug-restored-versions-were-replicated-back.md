# A resumed restore made an old version current

## Found

By a model that used the system as an operator would. An interrupted restore into the replicated bucket was repeated, and the oldest version became current. A restored bucket that reused its target also copied everything again.

## Cause

The replication took a restored version for a new one, so the backup got it as its newest.

## Fix

A version that names a copy at this target is matched with that copy, which also cancels the pending deletion of the original. With replicated version deletions, a record names the restored version, so that its deletion removes the copy.
The versions of several source buckets interleave as their copies arrived, and a verification copies the current version again if another source has written after it. The order of their IDs was wrong for a restore into an older bucket.

The first form of the fix trusted the header alone. An undelete repeats a row with its headers above later versions, so a match must also keep the order of the copies. That was found by reading.

A model that tested the fix on real processes found two more faults. Whole sources were ordered by their first copies, so after a failover and a failback the second source's version stayed current. And every restored noncurrent version passed for a restore in progress, so the deletion of its successor exposed an old delete marker at the target.
The correction of the first fault took a version's position from its best copy, so any repair of a restored version moved it above the newer ones, as a further tester showed. [Dates and explicit positions](bug-backup-is-wrong-after-a-failover.md) have since replaced the order of arrival.

## Test

`TestNewCopyOfRestoredVersionKeepsItsPosition` has that regression. `TestReturnedSourceHasTheCurrentVersions` and `TestRollbackOfRestoredVersionExposesNoOldMarker` have those two. `TestRestoredVersionsAreNotSentBack` and `TestRestoredBucketReusesItsBackup` failed before the fix. `TestUndeletedRestoredVersionGetsItsOwnCopy` covers the repetition.

## Cost

A follower lists the target for a restored version. The header needs cluster version 7; before that, restored versions are still sent back.
