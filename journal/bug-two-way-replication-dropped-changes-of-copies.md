# A two-way replication dropped a client's changes of a copy

**The part about tags is open.**

## Found
By a model that tested two buckets that replicate to each other, on real processes. A client undid an overwrite by copying the previous version, which the other bucket had sent. That never reached the other bucket, whose verification then made the overwrite current again. Release 0.5.0 passed that case. Reading showed the same for the removal of a delete marker above a copy, and for a change of its tags.

## Cause
A version whose origin names the target is never sent back. CopyObject kept that metadata, and the other two changes create no version.

## Fix
In a replicated bucket, a copy onto its own key drops the origin. Any other copy keeps it, so that a backup can still be moved with CopyObject.
A version that a client has undeleted is sent back if the other bucket's current version is a delete marker.

A client that downloads a copy, and uploads the same bytes with its origin under the same key, is still taken for the replication.

## Tags
Sending a copy's tags back to its original is unsafe. The feed cannot tell a client's change from the replication's own, so the echo of an earlier change would overwrite a later one. A fix needs the cause of the change in its event, and was not built.

## Tests
`TestTwoWayReplicationKeepsRollbacksOfCopies`. `TestTwoWayReplicationKeepsTagsOfCopies` is marked as expected to fail.
