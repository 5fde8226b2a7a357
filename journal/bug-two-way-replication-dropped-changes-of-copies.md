# A two-way replication dropped a client's changes of a copy

**The part about tags is open.**

## Found
By a model that tested two buckets that replicate to each other, on real processes. A client undid an overwrite by copying the previous version, which the other bucket had sent. That never reached the other bucket, whose verification then made the overwrite current again. Release 0.5.0 passed that case. Reading showed the same for the removal of a delete marker above a copy, and for a change of its tags.

## Cause
A version whose origin names the target is never sent back. CopyObject kept that metadata, and the other two changes create no version.

## Fix
A CopyObject within a replicated bucket drops the origin. The first form did so only for a copy onto its own key, and a further tester lost an object that it moved away and back. A copy from another bucket keeps the origin, so that a backup can still be moved with CopyObject.
A version that a client has undeleted is sent back if the other bucket's current version is a delete marker.

## Uploads
An SDK's multipart copy of a large object, or any upload with a copy's metadata, also repeated the origin. Dropping that from every client's upload would silently make a backup unrestorable if it is moved into a replicated bucket.
A replication now names itself in a request header, and the gateway of a replicated bucket adds the field `c` to the origin of any other upload. Such a version is replicated, and the other direction takes it for a client's. A restore and a one-way replication ignore the field.

## Tags
Sending a copy's tags back to its original is unsafe. The feed cannot tell a client's change from the replication's own, so the echo of an earlier change would overwrite a later one. A fix needs the cause of the change in its event, and was not built.

## Tests
`TestTwoWayReplicationKeepsRollbacksOfCopies`, `TestTwoWayReplicationKeepsCopyThatIsMovedBack`, `TestTwoWayReplicationKeepsUploadWithMetadataOfCopy` and `TestBackupThatIsMovedIntoReplicatedBucketIsRestored`. `TestTwoWayReplicationKeepsTagsOfCopies` is marked as expected to fail.

## A returned copy circulated

The mark of a client's upload first lifted the check for cycles everywhere. A model that tested it ran `mc mirror --watch` from MinIO back to the source, and one PUT left 19 versions within 20 s, against 2 in release 0.5.0.
The mark now lifts that check only in a two-way replication. `TestCopyThatAnotherProgramReturnsIsNotReplicatedAgain` failed before that.

The same tester saw that the mark is added after the check of the metadata's size, so 2,048 bytes read back as 2,050, and cannot be uploaded again. That is open.
