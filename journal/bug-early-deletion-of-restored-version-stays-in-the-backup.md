# The early deletion of a restored version does not reach the backup

**This bug is open.**

## Found
By a model that read the replicator while it fixed [the backup after a failover](bug-backup-is-wrong-after-a-failover.md).

## Symptom
A restored bucket takes over its backup, with replicated version deletions. A client deletes a restored version by its ID before the first scan has reached that key. The copy stays, so a later restore returns the version. Nothing is lost.

## Cause
Only the restored version's header names its copy. The scan turns that into a record at the target, and the feed's event has only the new version ID and the ETag.

## Options
None was built.

| Option | Verdict |
| --- | --- |
| Put the origin into the event | The headers are encrypted, so the state machine that writes the event cannot read them. |
| Delete another bucket's copy with the same ETag | A client's upload of the same bytes, and its deletion, would destroy a version that was never restored. |
| Let `restore` write the records | It would need to write to the backup, and one object for each version. |
| Derive half of a restored version's ID from its origin | The event would then prove the relation. It changes how uploads and completions choose their IDs. |

## Test
`TestDeletionOfRestoredVersionBeforeFirstScanReachesTheBackup` is marked as expected to fail.
