# A backup with explicit identities and proofs

## Problem

Sixteen bugs of the backup were found at once, nearly all without a fault in the cluster. The replicator inferred from ETags, the order of arrival and the buckets' present state
what it should know, and its tests used a target that behaved like tristore. The package comment of `internal/replicator` now lists the invariants, and each `bug-` entry has its own options.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| Who interprets a target? | One type, for the synchronization and the restore | Two readings, which let a verification pass what a restore got wrong |
| Where do the facts go? | Further fields of the origin, which release 0.5.0 ignores | A new header, for which that release would skip every copy and exit with 0 |
| Facts that no copy can carry | Empty objects under a reserved prefix, only after an unknown outcome or a restore | A manifest for each key, which doubles the objects and needs its own order |
| The unit of work | A key | A batch, which ends with its slowest key |

## The property test

`TestRestoredBucketEqualsModel` applies 90 random operations to six keys, in one of three versioning modes: uploads with repeated bytes and unusual headers, deletions, tags, undeletes,
verifications and killed gateways. Its target cleans or refuses paths, hides nested keys, encodes or drops headers, ignores conditions, refuses a key, and applies 15% of the writes up to 8 s late.
A restore that is interrupted twice must then agree with the model, before and after a verification. Each deletion at the target must have stood for the delay.

```sh
go test ./test/backup -timeout 0 -run EqualsModel -backup.first-seed 100 -backup.seed-count 300
BACKUP_KEY=KEY BACKUP_SECRET=SECRET go test ./test/backup -timeout 0 -run EqualsModel -backup.endpoint http://127.0.0.1:9000
```

A seed takes about 25 s of one core. All three default seeds failed before the fixes. The test then found two faults of the new code, [a dropped header](bug-restore-changed-metadata.md) and
[a repeated null marker](bug-undone-deletion-reached-the-backup.md). Two other failures were the model's own, which did not know that an undelete can repeat a write as a new version, as it does above a delete marker. The model now permits that repetition only if the source shows a new version ID or a null version.
Models that tested the new code on real processes found ten more, which the entries describe.
The test has no multipart upload, no lifecycle rule and no restore into the source.

Of 129 further seeds, run while the code still changed, 126 passed. Two failed on the null marker, and one on a dial that outlived its test. 15 seeds passed against MinIO, and 6 against a second tristore.

Four seeds in eight now also move the replication to a restored bucket and back, up to three times. Their target expires copies and applies some after the deletion delay, and a client deletes restored versions between two restores.
Such a seed takes about 30 s. With the former replicator, 8 of 8 failed, with the symptoms of both [faults after a failover](bug-backup-is-wrong-after-a-failover.md), of the second restore and of the late copy.
The next 300 or so seeds found five more faults of the replicator, in the seeds 3272, 5003, 6149, 6285 and 9039, and two of the new checks.

Of the seeds 10000 to 10299, run after the last of those fixes, 298 passed. In 10047 and 10173 the model confused two restored versions of one write, and their logs show that the deletion had stood for its delay. Both pass with the corrected model; the other 298 were not repeated with it.
Six seeds passed against a second tristore, and six against MinIO, one of them only with the corrected model. A restore into a MinIO bucket with a KMS key, whose ETags differ, and its repetition were right too.

## Measurements

2,000 objects of 2 KB in 20 directories, with nine nodes and MinIO 2025-01-20 on four cores of a busy machine. Each figure is a single run, from before a batch listed its directories again.

| Step | 0.5.0 | 0.6.0 |
| --- | --- | --- |
| First scan: time, and MinIO's CPU time | 5.5 s, 4.8 s | 9.8 s, 12.0 s |
| Backlog of the followers: the same | 3.8 s, 4.6 s | 5.2 s, 7.4 s |
| Restore of 4,000 objects | 8.3 s | 14.0 s |

At a target that hides no keys, a follower still takes one request for a new key and two for a new version.

A cluster of release 0.5.0 that replicated to MinIO was upgraded node by node under load, with the keys `photo`, `/photo`, `a`, `a/b`, `x//y` and `dir/`. After a verification, the restore had all 690 versions in order.
