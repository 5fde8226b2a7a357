# The early deletion of a restored version did not reach the backup

## Found
By a model that tested the backup on real processes, and by one that read the replicator.

## Symptom
A restored bucket takes over its backup. A client deletes a restored version by its ID, either before the first scan has reached that key, or after `--replicate-version-deletions` was enabled later. The copy stayed, so a later restore returned the version.

## Cause
Only the restored version's header names its copy. A comparison turns that into a record at the target, but only while the option is on and the version exists. The feed's event has just the new version ID and the ETag.

## Options

| Option | Verdict |
| --- | --- |
| Start a scan when the option is enabled | Built first, and reverted. It misses every deletion that precedes the scan, and its test failed once under load. |
| Put the origin into the event | The headers are encrypted, so the state machine that writes the event cannot read them. |
| Delete another bucket's copy with the same ETag | A client's upload of the same bytes, and its deletion, would destroy a version that was never restored. |
| Let `restore` write the records | It would need to write to the backup, and one object for each version. |
| **Derive a part of a restored version's ID from its origin** | Built. |

## Fix
`restore` names 20 bits of the ID in its header, and the gateway draws the other 44. A deletion covers a copy that the source lacks if the key, the ETag and those bits agree. The records remain, because they also keep the original's deletion from covering the copy.

## Test
`TestEarlyDeletionOfRestoredVersionReachesTheBackup`, with a single and a multipart upload.

## Cost
An upload compares the names of its stored headers with one more string. If a client uploads and deletes the very bytes of a copy that its bucket lacks, that copy is deleted with a probability of one in a million.
