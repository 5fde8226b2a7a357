# Five faults that the backup's invariants had left

The model that made the [invariants of the backup](backup-invariants.md) explicit found them. Each had an expected-failure test, which failed in 10 of 10 runs and passed without its trigger.

## A second restore undid a deletion by version ID

S3 keeps no trace of that deletion, so the destination looks exactly as it does after an interrupted run. No rule that reads only the two buckets can tell them apart.

| Option | Verdict |
| --- | --- |
| A temporary tag on each version that lacks its successor | It misses a key whose only version is deleted, which is the usual case. |
| Progress objects in the destination | Its clients would list them, and its replication would copy them. |
| Progress objects in the backup | A restore would write to the only remaining copy, and may lack that right. |
| A trace that the gateway writes before each deletion by ID | It works from any machine, but adds a read to every such deletion, needs its own collection, and helps at no other service. |
| **A local journal** | Built. |

`restore` appends a hash of 8 bytes for each version and delete marker to one file for each destination. A key that lacks a recorded step is left unchanged and reported, with status 2. The message names the file, whose removal permits a deliberate second restore.
A tester found that it kept a restore from a bucket that was created again at another service, which has no bucket ID. An empty bucket there now resets the journal.
The journal protects only the runs that share it. A run that is killed between a write and its entry leaves that version unrecorded until the next run has seen it. The entries are kept in memory, 0.8 GB for 100 million versions.

Tests: `TestSecondRestorationKeepsDeletionByVersionID` and `TestRestorationRepeatsDeletedVersionsOnlyWithoutJournal`.

## A copy of `/k` from release 0.5.0 was restored under `k`

MinIO stored it under `k`, and that release recorded no key in a copy. Version IDs are random. Once the source has deleted the version, both buckets are the same whether it belonged to `k` or to `/k`, so no program can attribute it.

Skipping every such copy would withhold all deleted objects of an old backup, which are the reason for many restores. So there are two rules:

- If an unattributed copy follows the key's newest version, or the source has the key with leading slashes too, a verification gives each version an explicit copy, and marks the last one. A restore then skips the unattributed copies, names the first, and exits with 1. The first form also did that for a late copy of an overwritten null version, which a new copy already corrects.
- A restore counts every other copy of release 0.5.0 at MinIO, and prints what that means. That also covers a backup that no verification has corrected.

That count first made the command exit with 2, which failed the restore of every ordinary backup of that release at MinIO. A record of a clean verification could have spared only a bucket without any deleted version.
So the copy of a deleted `/k` is still restored under `k` if the source no longer has `k`, or has a newer version of it and no `/k`. `TestFormerCopyOfDeletedKeyIsNotRestoredUnderAnotherKey` is marked as expected to fail.
The first rule has a cost too: a key whose own newest version was deleted by its ID, and copied only by release 0.5.0, is reported in the same way.

Tests: `TestFormerCopyOfDeletedVersionIsNotRestoredUnderAnotherKey`, `TestFormerCopyOfDeletedKeyIsReported` and `TestUndeletedVersionWithDisownedCopyIsCopiedAgain`. `TestFormerCopyOfKeyWithSlashesDoesNotStayCurrent` expected the other key's bytes as a noncurrent version, and now forbids them.

## A late copy outlived its deletion

A request can be 15 minutes late, and the delay of deletions can be shorter. A tombstone at the target would hide the late copy at once, but a late tombstone could then hide an undeleted version, which is worse. Waiting for 16 minutes would ignore the configured delay.

A deletion is now repeated when it is 15 s, 1, 4 and 16 minutes old, unless it is undone meanwhile. A restore between the late arrival and the next repetition still has the version, as it does during the delay.
With a delay of under 16 minutes, a deletion costs up to four more comparisons of its key, and a task's queue holds it for that time. The default delay has no cost.

Test: `TestLateCopyDoesNotOutliveItsDeletion`, which now waits for the repetition.

## A key of over 626 bytes had no alias

The alias of a key of over 560 bytes now has its beginning and a hash, and each object under it has the rest in its metadata. A listing reads one header for each such key, and sorts those with one beginning in memory. Such keys also lacked their records before.
A separate object with the key was rejected, because the target can expire it before the copies. The rest of the key takes up to 640 bytes of the target's limit of metadata.

The test also found that a restore or a rule with a prefix that MinIO rejects, such as `a//`, failed at its first listing. That listing now counts as empty.

Tests: `TestLongKeyThatNeedsAliasIsRestored` and `TestLongKeysWithOneBeginningAreRestoredAndVerified`.

## 64 slow keys delayed the others of their partition

They held all slots of the task. An attempt now gives its slot back after 2 s, once the target has answered a check, so an outage opens no further connections. A task can have 1,024 such attempts.
The first form did that whenever an attempt was slow. A tester found that on a link of 20 Mbit/s it opened 400 connections, and copied 63 objects of 3 MB in place of 223. A slot is now given back only while the task has sent no content for 2 s (`TestSteadySlowUploadsOpenNoFurtherRequests`).
The slots had also bounded the memory of reads, which now have a limit of their own: 256, as many as 64 multipart uploads had. Beyond either limit, keys wait again.

Test: `TestManySlowKeysDelayNoOther`.
