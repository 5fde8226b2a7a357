# Photo PUTs at 4,096 connections

## Problem

On a development cluster, photo PUTs at 4,096 connections fell from 6,681 per second in release 0.2.0 to 5,728, with refusals. **The gap is only partly closed.**
The first sections blame the disk path. [Later traces](#the-disk-path) show that the causes were in flow control.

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

**The cause is `io_submit`.** The runs below alternate, and take 1 s each with 160 KB, on 12 cores of a machine with a load average of 47 to 61.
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

A blocking write gains 9 to 16% here. It is not the default, because `io_submit` saves a third of storage CPU in the main job ([wake-ups.md](wake-ups.md)).
A storage node cannot choose by its own load, because it is idle between two units of the main job too. Blocking writes only in `tristore dev` would improve the benchmark and no real cluster.
A gateway with one upload now sets a flag in the append request, if its stripes take under 10 ms. With a longer round trip, 0.3 ms are not worth the processor time.

Blocking writes by themselves gave 226, 226 and 240 PUT/s, against 201, 194 and 254 with `io_submit`, and 218, 228 and 242 for 0.2.0. With the flag, flushes per unit equal those of 0.2.0.
The rates were 223, 227 and 206 against 229, 196 and 194 on 12 cores, but 206, 245 and 226 against 250, 258 and 275 on 32 idle ones. That remainder is not isolated.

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

## The disk path

**`io_submit` is not the cause of the photo rate.** A trace of 5 s at 4,096 connections, in ms:

| Step | Count | Median | p99 |
| --- | --- | --- | --- |
| `io_submit`, of all processes | 18,430 | 0.03 | 0.8 |
| `fallocate` | 2,060 | 0.05 | 0.6 |
| A data request in the block scheduler | 9,023 | 0.01 | 35 |
| The same at the device | 8,797 | 8.4 | 28 |
| Its completion waits for a kernel worker | 8,131 | 1.1 | 4.9 |
| The worker converts the extent and syncs | 8,131 | 45 | 162 |

All completions run on the one processor that takes the disk's interrupt, which presumably staggers the flushes of a lone stripe.

288 plain appenders with units of 700 KiB wrote 2,448 and 2,421 MB/s through `io_submit`, 2,341 and 2,463 with `fdatasync`, and 2,615 and 2,564 without any sync. Units of 2 MiB gave 2,686 and 2,529.
Both releases keep that disk at 2.0 to 2.4 GB/s in the middle of a step, so the drives' code has about a tenth left to gain. A lower queue depth loses: 12 writes in flight gave 1,326 and 1,564 MB/s on
another machine, against 1,671 and 2,090.

Two things had misled me. A build with blocking writes collapsed in the same way. And the first run after a pause can spend most of its processor time in the kernel, clearing new heap pages,
presumably because the virtual machine has returned them to its host.

## False overloads

A log of every stripe showed overloads that began at an estimated delay of 1.3 to 1.9 s, while records took 0.45 to 0.65 s. The estimate is the backlog divided by the throughput,
and the pause after the warm-up had lowered the throughput from 40 to 9 MB/s. One video did the same to the limiter of large uploads. The windows of an overload then shrank that gateway's share of the disk,
which made the overload real.

Idle time no longer counts, and a measured latency must confirm the estimate. Refusals in steps of 2 s at 4,096 connections:

| | Runs with refusals | Most refusals |
| --- | --- | --- |
| Before, 12 cores | 9 of 9 | 11,903 |
| Now, 12 cores | 1 of 6 | 647 |
| Now, 32 idle cores | 0 of 3 | 0 |
| Now, on a busy host, where the median PUT took up to 1.4 s | 5 of 6 | 10,947 |
| 0.2.0 on that host | 2 of 6 | 559 |

My first version lowered the estimate itself. That broke the rule that a falling delay is no overload, and two tests failed.

I guessed that the confirmation has a price in a real overload. With limited links or drives, a large object took over 5 s in three of six runs of 40 s, and in none of four without the limiter's and the
[windows'](slow-drives.md) changes, on another machine. On one machine, [both versions missed as often](videos-in-an-overload.md).

## The end of a step

A closed-loop step of 2 s lasts until its last upload ends: 2.1 to 2.3 s in most runs of 0.2.0, and 2.4 to 2.6 s now. Small uploads pass large ones, whose backlog is then written while the disk
is partly idle. Without any pacing, three runs took 2.23 to 2.27 s. Suspending the pacing only while stripes are 200 ms late gave 2.43 and 2.48 s, and was dropped.

Pacing now ends 250 ms after the last small append and not after the last small stripe, and large records stop waiting to join 50 ms after it. Neither was measured by itself.
The gap remains at 2,048 connections: 5,753, 4,959 and 5,451 PUT/s against 6,088, 5,486 and 6,094. On 32 idle cores, before the second change:

| Connections | Now | 0.2.0 |
| --- | --- | --- |
| 64 | 2,011; 1,938; 2,010 | 2,398; 2,351; 2,200 |
| 2,048 | 6,644; 5,605; 4,758 | 7,928; 7,051; 5,174 |
| 4,096 | 8,262; 6,507; 5,868 | 8,276; 6,205; 6,591 |
