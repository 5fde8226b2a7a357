# Repair beside clients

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

## Degraded reads

The measurement had read only objects written during the outage. Half of its GETs now go to older ones.

With a site down, a unit whose triple lacks a second slot needs `k` sources, whatever the reader does. With 2.5% of the drives missing, a read within one unit
therefore costs 1.9 bytes per byte on 18+18, and 3.4 on 54+42 (derived). Asking a rebuilding slot first would avoid about half of those decodings over a
rebuild, and add a round trip to the other half, which are the slowest reads already. It was not built.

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
