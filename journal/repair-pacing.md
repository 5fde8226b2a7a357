# Repair beside clients

**Partly superseded:** the [link scheduler](link-scheduler.md) has replaced the pacers.

## Problem

On the [reference cluster](reference-cluster.md), a site outage kept the objective at 4,000 PUT/s, and six rebuilding drives made half of the PUTs late.
On 9,000 drives with [repacked](repacking.md) data, repair raised GET p99 2.9 times. The two had different causes.

## The machine's link

Repair yielded only at each drive. With fast drives nothing limited it, and eight rebuilds per node each had 18 MiB in flight.
`test/rebuild` reproduces that with `-nodes-per-site 13 -drives-per-node 10 -failed-drives 10 -preload-bytes 4000000000 -extent-bytes 67108864
-preload-gateways 16 -size-scale 1 -rate 400 -window 15s -timing deferred -node-bandwidth 60MB`. Single runs; p99 in ms without / with repair.

| Version | PUT | GET | Repair, MB/s |
| --- | --- | --- | --- |
| Unpaced | 207 / 1,098 | 97 / 893 | 29 |
| Source reads start four transfer times apart | 203 / 942 | 71 / 926 | 6.4 |
| And the first estimate is a slow link; and a source, not the destination, sums the local site | 203 / 215 | 95 / 95 | 8.9 |

The second row failed because all rebuilds start together, before any transfer was timed. The transfer time excludes the time at the source's drive, so a
hard disk is not throttled twice. I had also suspected the writers' choice of groups; it needed no change.

Passing the sum along a chain of sources was not built. It removes the bursts at one receiver, but moves as many bytes, and would still need a limit.

On separate machines at 6,000 PUT/s, that version still had only 49% of the PUTs in time. The metrics of 15 s showed why:

- About 1.0 of 1.24 GB were written without decoding, which points to moves onto the emptied drives. Copies were not paced, and one machine wrote 332 MB.
- The other machines received 5 to 13 MB/s for repair, about the pacer's minimum of 10, although some were saturated.

Copies are now paced, the factor is 8, the minimum is 2.6 MB/s, and an estimate expires after 5 s. A two-site shard is read from its mirror, because
an overload creates backfills, which cost ten reads each. These were not measured one by one. Their price on the slow links above is high: 1.2 and 1.6 MB/s beside clients.
Those two runs had twice the GETs, which overloaded the links even without repair: PUT p99 was 512 / 631 and 340 / 340 ms. Critical repair has since been given four times the share, which was not measured.

One of them also stayed slow after its clients had stopped. Repair changes control's rows, and their log is written with the client class. Those writes no longer count as clients.

## Repacking at the link

The repacker sent each stripe, up to 60 MB, in one burst. I suspected it of a latency spike at a site's return on separate machines. That is unproved: later runs
without pacing had no such spike. The burst itself reproduces with `test/repack -rate 30 -duration 15s -client-rate 100 -window 15s -node-bandwidth 60MB`.
Alternating runs; p99 in ms without / with repacking, from about 1,500 PUTs and 600 GETs.

| Version | PUT | GET | Written, MB/s |
| --- | --- | --- | --- |
| Unpaced | 199 / 340, 203 / 549, 199 / 422 | 77 / 332, 79 / 332, 79 / 315 | 43, 35, 47 |
| Reads, writes and verification are paced | 190 / 207, 203 / 211, 199 / 215 | 83 / 114, 128 / 77, 79 / 81 | 19, 27, 21 |

With `-window 60s`, and so about 2,400 GETs, three simultaneous runs of the paced version gave PUT 203 / 207, 199 / 207 and 203 / 215, and GET 87 / 103, 79 / 145 and 83 / 130.
Windows without repacking [vary almost as much](repacking-latency.md), because of the workload's multipart uploads.

Repair's pacer needed four changes, which were derived and not measured one by one:

- Only reads within the site are samples. A round trip of 20 ms would limit units of 500 KB to 3 MB/s on any link. The only storage node of a site has no samples, and is not paced.
- Writes give no samples, so an estimate now expires 5 s after the last transfer of either kind.
- The minimum is per byte, because inputs can be small. At 7 MB/s, an output of 1 GiB takes 10 minutes of its timeout of 30.
- Repacking has its own instance. In one queue with the up to 24 readers of repair, its outputs would time out.

## The start of a large rebuild

The p99 of each second showed that the tail on 9,000 drives was not repair's reads. It lasted the 4 s in which control fenced about 900 groups.
Single runs on 12 cores, with `-timing deferred -disk-slowdown 1 -rate 500 -window 15s`:

| Version | PUT p99, ms | GET p99 | Busy cores |
| --- | --- | --- | --- |
| Paced reads | 207 / 324 | 73 / 215 | 7.7 / 9.9 |
| Writers accept a complete two-site group without a search | 199 / 219 | 42 / 95 | 6.3 / 8.9 |
| Fences start 250 µs per slot apart | 203 / 207 | 47 / 64 | 7.4 / 9.7 |

In an outage no group was perfect, so each allocation rated all 2,000 groups, which was 21% of a profile. The second row also has unrelated changes to
index reads, which shortened every GET. A round of fences gave thousands of drives two synced writes in the same instant.

Those runs had a fixed, low rate. `-load-share 0.5` takes half of what 1,024 clients reach before the faults. That is a lower bound of the capacity,
because those clients mostly wait for their stripes. On repacked data, at about 3,000 PUT/s:

| Timing | PUT p99, ms | GET p99 | Busy cores of 12 |
| --- | --- | --- | --- |
| Deferred, at 2,536 PUT/s on a busy machine | 207 / 307 | 67 / 133 | 9.4 / 10.3 |
| Deferred | 203 / 215 | 53 / 79 | 8.5 / 9.9 |
| Deferred, `-seed 2` | 203 / 215 | 52 / 79 | 8.9 / 10.1 |
| At once, from the second of the faults | – / 231 | – / 108 | – / 10.4 |

GET is at or above the ratio of 1.5. The shared processors are the likely cause; it was not isolated. Only the first run had data in nearly all 1,250 groups; the others had about 1,050.

## Degraded reads

The measurement had read only objects written during the outage. Half of its GETs now go to older ones.

With a site down, a unit whose triple lacks a second slot needs `k` sources, whatever the reader does. With 2.5% of the drives missing, a read within one unit
therefore costs 1.9 bytes per byte on 18+18, and 3.4 on 54+42 (derived). Asking a rebuilding slot first would avoid about half of those decodings over a
rebuild, and add a round trip to the other half, which are the slowest reads already. It was not built.

The 2.3 bytes per byte that repacked runs measure follow from that. A site outage alone costs 1.38 to 1.40, because a third of the units need two reads. Missing drives
send a further 3.3% of the units to 54 sources: a third of them lose one of two partners, and two thirds their own slot. That gives 3.1, or 3.4 with the spare sources of a hedge.
Half of the GETs are for new objects, which cost about 1, and reads of 10 KB are rounded up to blocks.

With a site down and saturated drives, a repacked GET took 2.17 reads, because its first timeout asked 65 drives. Waiting for the second timeout gave 1.69, against 1.65 on idle drives.

## Repair without clients

The commands are those of [repair.md](repair.md#both-again-with-longer-rebuilds) for 18+18, and for 54+42 `-repack-width 96 -drives-per-node 4 -width 24 -failed-drives 5
-preload-bytes 3000000000 -extent-bytes 100000000 -size-scale 1 -rate 0 -disk-slowdown 8 -timing deferred`. Cells are MB/s of the whole rebuild, and from 10% to 90% of it.

| Version | 18+18, of 7.8 | 54+42, of 12.8 |
| --- | --- | --- |
| Unpaced | 4.2, 4.8 | |
| Paced | 4.3, 4.7; 4.2, 4.6 | 6.2, 8.2 |
| Recovery points written with a repair class (an experiment) | 4.9, 5.6 | |
| Recovery points do not count as clients | 4.8, 5.8 | 6.3, 8.9 |

18+18 had reached 6.1 before recovery points existed. On these slowed drives their 0.7 writes per second take 7% of the time, and the units that time slices repeat 6 to 9%.

### The start and the tail on 54+42

Two more runs gave 6.6, 8.5 and 6.4, 8.1 MB/s. The second also sampled the bytes read, of which the drives allow 690 MB/s:

| Seconds | Read, MB/s | Written by then | State |
| --- | --- | --- | --- |
| 0 to 2 | 2 | 0% | The drives are idle, for as long as the maintainers' poll interval. |
| 2 to 8 | 450 | 10% | 27% of all reads are done. Every rebuild reads its first window from 54 sources before it writes. |
| 8 to 24 | 400 | 82% | |
| 24 to 28 | 160 | 100% | Few extents remain, and each rebuilds one shard at a time. |

The start and the tail lose about 5 s, which should not grow with the rebuild, so I changed nothing. The limit is the middle, at 63 to 70%.
I guessed that some drives are in more groups than others. With 36 drives per site, of which each group has 32, the middle was still 68% and the whole 56%, so that is not the main cause.
Shards of about 2 MB end in a short window that costs a full seek, which the roofline ignores. That was not isolated; shards of full extents are ten times as long.
[shared-source-reads.md](shared-source-reads.md) continues with traces of the drives.
