# Photo PUTs at 4,096 connections

## Problem

On a development cluster, photo PUTs at 4,096 connections fell from 6,681 per second in release 0.2.0 to 5,728, with refusals. **The gap is only partly closed.**

All figures are from three alternating runs of 2 s on an idle 32-core machine. On tmpfs the versions are level: 6,544 (a busy host), 14,652 and 12,980 PUT/s for 0.2.0,
against 13,471, 13,474 and 14,606, without refusals. So the cause is in the disk path.

## Options

| Version, on ext4 | PUT/s | Refusals |
| --- | --- | --- |
| 0.2.0 | 7,946; 6,915; 5,924 | 0; 0; 0 |
| Queued writes in the order of their arrival | 5,273; 5,603; 4,158 | 5,886; 2,745; 5,327 |
| **Sorted by block** | 6,056; 5,652; 6,001 | 6,392; 4,103; 3,940 |
| Sorted, with the write limiters' targets at 9 s, as a control | 6,128; 6,221; 5,762 | 0; 0; 0 |

**Sorting.** Stripes are encoded concurrently, so their units reach a file out of order. 0.2.0 wrote all queued units and then synced once. With `O_DSYNC`, each contiguous run
takes its own sync. In one trace of 7,072 batches, sorting reduced 8,821 syncs to 7,630.

**The refusals** were my first guess, and the control shows that they cost little throughput. A trace showed each gateway's queue delay oscillating between 50 and 1,300 ms with
a period of about a second. One long burst begins an overload, and immediate retries prolong it. Commit `6b588fd` ended an overload once the queue would have been short even with the
refused work. It was removed: 2,102 to 18,857 requests were still refused, and PUT p99 under a real overload of links or drives rose in five of six pairs, by up to 615 ms.

A refused body is now discarded in reads of 16 KiB in place of 6. That was not measured by itself.

**Not isolated:** the remaining 13%. The candidates are the syncs that gaps in a batch still cause, `io_submit` with `O_DSYNC` against `pwritev` with `fdatasync`, and the change log's syncs.

## Other operations

These are from before the sorting, in steps of 1 s, on tmpfs unless stated. The host was busy in the first pair.

| Operations/s | 0.2.0 | Now |
| --- | --- | --- |
| PUT 160 KB, one at a time, on ext4 | 218; 182; 219 | 178; 151; 195 |
| PUT 4 KiB | 95,857; 122,044; 131,464 | 101,316; 106,979; 109,234 |
| PUT 4 MiB | 332; 567; 534 | 539; 620; 673 |
| GET 4 KiB | 44,506; 81,728; 81,437 | 62,860; 79,450; 80,104 |
| GET 160 KB | 23,196; 26,981; 27,982 | 25,892; 30,289; 29,745 |
| GET 4 MiB | 1,548; 1,486; 1,568 | 1,528; 1,813; 1,753 |
| HEAD | 66,485; 125,757; 124,116 | 106,163; 127,269; 135,745 |
| DELETE | 61,197; 74,831; 87,549 | 70,683; 85,189; 78,748 |
| LIST | 4,578; 6,177; 6,109 | 5,397; 6,355; 7,076 |

The first two rows are regressions. In a profile of small PUTs, the new costs were page faults of a larger heap (6%), the change log, and the replicas' check of each row's encoding.
Tables in place of protobuf descriptors reduced that check from 2.6 to 1.2%. The cause of the slower lone PUT was not isolated.
