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

**The remaining 13% is not isolated.** Two more series ran on 12 cores, with a load average of 27 to 119 and other programs on the disk.

| Series | Shard write | PUT/s | Failed requests |
| --- | --- | --- | --- |
| 1 | 0.2.0 | 5,497; 5,772; 5,791 | 0; 0; 0 |
| 1 | `io_submit` with `O_DSYNC` | 4,825; 7,388; 2,522 | 2,632; 0; 13,080 |
| 1 | `pwritev` and `fdatasync` | 5,532; 6,363; 2,171 | 1; 0; 12,579 |
| 2 | 0.2.0 | 5,044; 5,368; 4,800 | 0; 0; 0 |
| 2 | `io_submit` with `O_DSYNC` | 4,475; 4,484; 5,092 | 934; 907; 1,954 |
| 2 | `pwritev` with `O_DSYNC` | 5,658; 5,030; 4,688 | 0; 0; 115 |

Blocking writes had fewer failures in five of six pairs, which points to `io_submit`, but a higher rate in only three. In the first runs the failures were refusals, and a PUT took
0.49 batches of shard writes in 0.2.0 and 0.46 now, the change log included. Such a batch has about 700 KB. Not tried: blocking writes for large batches only.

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
Tables in place of protobuf descriptors reduced that check from 2.6 to 1.2%.

## One PUT at a time

**The cause is `io_submit`, and it is not fixed.** The runs below alternate, and take 1 s each with 160 KB, on 12 cores of a machine with a load average of 47 to 61.
The filesystem is ext4 without a journal. Flushes come from `/sys/block/vda/stat`, so they include those of other programs.

| Shard write | Device flushes per PUT | PUT/s | Mean stripe latency in the first run, ms |
| --- | --- | --- | --- |
| 0.2.0: `pwritev` and `fdatasync` | 8.6; 8.0; 8.6 | 217; 220; 215 | 2.11 |
| **Now: `io_submit` with `O_DSYNC`** | 13.1; 12.6; 14.2 | 189; 264; 190 | 2.58 |
| Now, but `pwritev` with `O_DSYNC` | 8.7; 8.2; 9.7 | 212; 287; 220 | 2.21 |
| Now, but `pwritev` and `fdatasync` | 9.2; 9.1; 9.7 | 247; 250; 234 | 1.96 |

An earlier series gave 259, 275 and 257 PUT/s for the first row, 227, 214 and 231 for the second, and 247, 203 and 236 for the last. Their flushes were 10.7 to 11.2, 14.3 to 18.5, and 9.0 to 12.9.

Every version requests about 21 syncs per PUT. All 36 drives are one device here, and the kernel merges concurrent flushes. It merges fewer after `io_submit`,
presumably because a workqueue starts those syncs at different times; I did not trace that. Drives that are separate devices have no flushes of one stripe to merge, but I could not measure any.

A blocking write gains 9 to 16% here. It was not adopted, because `io_submit` saves a third of storage CPU in the main job ([wake-ups.md](wake-ups.md)).
A storage node cannot choose by its own load, because it is idle between two units of the main job too. Blocking writes only in `tristore dev` would improve the benchmark and no real cluster.
Not built: a flag in the append request, which a gateway with one upload would set.

| Wrong guess | Evidence |
| --- | --- |
| Rollback evidence or the change log adds a sync to each commit | Log syncs per PUT rose only from 9.0 to 9.2, and shard writes from 12.0 to 12.3. A log sync took 0.79 ms before and 0.78 ms now. |
| `O_DSYNC` itself flushes more than `fdatasync` | The last two rows have the same flush counts. |
| Timer slack or a batching delay | Development nodes of 0.2.0 had the same slack, and blocking writes alone close the gap. |

## PUTs of 4 KiB

On tmpfs with 2,048 connections and the same 12 cores, in runs of 2 s after 1 s of warm-up, a PUT took 261, 284 and 254 µs of CPU in 0.2.0, and takes 309, 316 and 301 µs now.
One profile of each version, at 276 and 312 µs:

| Share of samples, % | 0.2.0 | Now |
| --- | --- | --- |
| Page faults, nearly all for new huge pages | 10.2 | 14.9 |
| Pebble's flushes and compactions | 5.7 | 8.5 |
| Collecting the change log, and checkpoints | | 2.3 |
| Checks of the encoding | | 1.2 |
| The leader's second marshaling of each mutation | | 0.08 |

The first row overlaps the others. I suspected the second marshaling, which is too small to matter. Nothing was changed.

After 8 s of warm-up, in which the heap can grow, 0.2.0 took 256, 242 and 222 µs, against 328, 223 and 214 now. Those runs vary too much to show how much of the gap is transient.
