# The latency of each operation, and the CPU time of deletions

## One request at a time

`tristore dev --site-rtt 20ms` and boto3, on four cores of a busy machine, after [follower commits](follower-commit.md). Each figure is the range of the three sites' medians of three to seven requests, in ms.
It includes the client's few milliseconds. The floor counts the round trips between sites that the operation needs.

| Operation | Measured | Floor | Cause of a gap |
| --- | --- | --- | --- |
| GET of 3 KB, HEAD, listings, reading tags | 27 to 32 | 20 | |
| DELETE, DeleteObjects of 3 keys, writing tags, creating or aborting an upload | 28 to 36 | 20 | |
| PUT or UploadPart of 3 KB, also conditional | 53 to 59 | 40 | |
| Copy of 3 KB; onto itself | 77 to 81; 53 to 58 | 60; 40 | |
| CompleteMultipartUpload of a recent part; of an older one | 58 to 60; 57 to 84 | 40 | [Control's leader](completion-latency.md) |
| GET of a range | 50 to 52 | 20 | A range has no [prefetch](read-prefetch.md). |
| GET, PUT and copy of 5.7 MB | 64 to 74; 118 to 141; 132 to 140 | | Only the first record is prefetched. |
| HeadBucket, ListBuckets; CreateBucket | 26 to 53; 48 to 107 | 20 | Control's leader |
| PutBucketVersioning; DeleteBucket | 233 to 481; 307 to 545 | | Sequential steps at control's leader and the ranges |

Among the operations on objects, the range GET is now furthest from its floor. Its prefetch needs a hand-over of part of a record, which the cache of whole records lacks. Not built.

## Deletions cost twice the CPU time of commit f194536

An idle machine with 32 cores, the default cluster on tmpfs with 20 ms between sites, and three alternating runs. PUT and DELETE are `tristore bench --size 4KiB --concurrency 512`, and the DELETE step lasts
only about a second. DeleteObjects is `test/measure operations`.

| | f194536 | Now |
| --- | --- | --- |
| PUT of 4 KiB, µs | 674; 599; 559 | 667; 601; 680 |
| Its rate per second | 4,809; 4,800; 4,874 | 7,522; 7,624; 7,343 |
| DELETE, µs | 300; 310; 308 | 764; 616; 649 |
| DeleteObjects, µs per key | 52; 47; 52 | 172; 122; 133 |

The aim was no more than f194536, and deletions miss it. A single profile of DeleteObjects has no dominant item: applies are 33% of all processes' time, of which the nine reads of the previous row are 11% and memtable
inserts 7%. Flushes and compactions are 14%, and the gateway's handler 9%. The older commit was not profiled, and the commits in between were not measured, so the cause of the difference is not established.

A later pair of profiles of DELETE, on four cores of a busy machine, had 203 µs for f194536 and 391 for this tree. There, only the proposer read the previous row. Now all nine replicas do, for about 70 µs, because the change log must have
the deleted value. They also wrote it to the memtable again, just before its tombstone. Flushes and compactions took 9% of the new profile, which includes its preload, and did not appear in the old one.

`Batch.DeleteRow` now gives that value to the change log and the digest alone. The changes are the same, so no format is affected. On the idle machine, in three alternating runs that also differ by
[subscriptions](follower-commit.md#subscriptions) and the check below, DELETE took 388, 398 and 471 µs against 414, 455 and 626, and a PUT of 4 KiB 626, 691 and 786 against 658, 667 and 1,018. The host was disturbed in the last pair.
**The aim is still missed.** It needs one read in place of nine, which means that the command carries the leader's row. Every replica would then archive one replica's copy, against the rule that no result rests on one.

## Where the index spends its time

`test/measure cost -nodes-per-site 4 -drives-per-node 1 -index-nodes-per-site 3 -size-scale 0.01 -rate 800` had 429 µs per PUT of the main job in the index, on a busy machine. One `perf` run:

| Share | Where | What would lower it |
| --- | --- | --- |
| 38% | Sending and receiving messages, and the scheduler | Longer rounds, which delay every request |
| 10% | Lookups of reads. A GET is evaluated for its peek, its read and its cross-check, each time with the time floor. | A peek that shares the read's evaluation |
| 8% | Lookups of applies, of which 2.6 are a follower's for the hint of released bytes | Taking that hint from the leader's later response |
| 8% | Commits to Pebble, mostly the skiplist | |
| 5% | The WAL; as much again for allocation | |
| 2.2% | The check for unknown fields | A table of one-byte tags now cuts it from 350 to 250 ns per PUT and replica. |

A store that has just started searches up to seven memtables, because Pebble doubles their size from 256 KiB. Such short runs therefore overstate the lookups. On separate machines, 6% went to writing tables in pieces of 4 KiB, which a buffer would save. Not built.
The index is about a sixth of a PUT's processor time, so no change there can halve it.
