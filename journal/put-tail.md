# The tail of small PUTs

## Problem

On [204 cores](reference-cluster.md), 98.4% of 11,000 PUT/s were in time while 44% of the cores were idle. No measurement showed where the late ones had waited.

## Method

Gateways now export the [five stages](../docs/monitoring.md#stages-of-an-upload) of an upload. An experimental build also logged every PUT and unit, and
switched between policies every 4 s, on all machines at once. The first second of each period is dropped, so each figure covers 9 to 18 s.
**Compare figures only within a column:** hosts differed by more than any policy did, and one stall of a storage machine can decide a cell.

A half cluster has 15 gateways and 18 or 21 storage machines, with up to two slots of an 18+18 group on each. Its rates are doubled here, and its index had half the load.

## Where the time goes

Half cluster at 11,000 PUT/s, before any change, in ms:

| | Receive | Batch | Send | Sync | Commit |
| --- | --- | --- | --- | --- | --- |
| p50 | 0 | 46 | 20 | 27 | 53 |
| p99 | 11 | 95 | 32 | 61 | 79 |
| Mean of the slowest 2% | 2 | 72 | 22 | 55 | 70 |
| The same at 14,000 PUT/s | 3 | 52 | 15 | 237 | 61 |

The client adds 4 ms to the median. At 11,000 a late PUT is somewhat slow in three stages. At 14,000 it waits for the slowest storage machines:
two of 18 answered in 50 and 116 ms at the median, and the others in 27 to 41.

## Options

Percent of PUTs that were late. The first three columns had a prototype with fixed rates, and no extension in any row but the first.

| Policy | Half, 11,000 | Half, 14,000 | The same with CUBIC |
| --- | --- | --- | --- |
| Before | 0.55 | 15.6 | 3.19 |
| Small stripes not paced | 0.22 | 2.94 | 1.47 |
| Interval of 45 ms, with 2.5 units per PUT in place of 1.6 | 0.13 | | |
| **Large bodies and responses at 40 to 45 MB/s** | 0.03 | 0.43 | 0.25 |
| The same, small stripes not paced | | 3.13 | |
| The same, no joining, and bulk stripes at 40 MB/s | 0.46 | | |
| The same, interval of 50 ms | 0.20 | | |
| Large bodies at 70 MB/s, small stripes paced for 15 ms | | 23.0 | |
| Bulk stripes at 40 MB/s, small stripes paced for 15 ms | | 5.39 | |

Then `0ad9344` with each of its changes switched off, and `2fecf5e`, which lacks the pacing of responses and adds a shorter interval:

| Policy | Full, 11,000 | Full, 13,000 | Half, 13,000 | 36 gateways, 13,500 |
| --- | --- | --- | --- | --- |
| No change | 3.10 | 15.9 | 4.79 | |
| All changes | 2.65 | 11.2 | | |
| **Without the pacing of responses** | 2.60 | 7.95 | 1.99 | 1.92 |
| Without the pacing of bodies | | 12.9 | 6.03, with the shorter interval | |
| Half-full stripes keep the extension | | 14.6 | | |
| Units in slot order, not the own site's last | | 10.3 | | |
| Transfers from 28 MB/s, factor 1.25 | 4.00 | | | |
| Fixed interval of 55 ms | 1.36 | | | |
| Interval down to 45 ms while 1% take 230 ms | | | 2.08 | 2.20 |

- **Pacing the bodies** is the only change with a clear gain of its own, and it is small where starved gateways cause the tail, as in the first column.
  The [stripe pacer](bulk-pacing.md) follows the gateway's whole rate, so a video could still double that gateway's traffic.
  The p99 of PUTs above 1 MiB rises from about 1.0 to 1.7 s. One upload of 1 GiB beside 100 small PUT/s, on one machine, took 4.5, 7.5 and 8.3 s
  against 4.2, 4.9 and 4.8. In a closed loop there, seven alternating runs gave 4,300 to 5,750 PUT/s (median 5,240) against 3,780 to 5,940 (5,430).
- **Pacing responses** slowed large GETs and gained nothing, so it was removed.
- **A shorter interval** looked good once. As a controller it failed twice: 4 to 6% more units raised the p99 of the sync stage from 104 to 134 ms
  and from 87 to 104. It was removed.
- **The unit order** and **the half-full rule** are within the noise. They stay because they add no work and, by arithmetic, save up to a third of the send
  stage and the extension.
- **Wrong guesses:** small bodies arrive within 11 to 20 ms at the 99th percentile, and CUBIC made no clear difference. A write cannot await fewer units: it already skips two per site.

## An outage fed its own overload

At `03f4610` and 6,000 PUT/s, a site's loss saturated four or five of the 14 storage machines in each other site for 3 s, and for over 10 s with repair. Two policies then added load:

1. Large records stopped joining congested small stripes and closed their own, so stripes rose from 300 to 480 per second. They now wait for each other.
2. A hedge without its triple asks up to 21 slots, and was free if it won. Shard reads outnumbered shard writes. Such a hedge now waits for a second timeout and is always charged.

| Site down, seven drives rebuilding | Within 250 ms | Refused in the run | Drive bytes per byte sent |
| --- | --- | --- | --- |
| Before, full cluster | 49.5% | 12,052 | 2.23 |
| Both changes, half cluster | 89.8% | 0 | 1.25 |
| With the final [pacing of repair](repair-pacing.md), full cluster | 98.1, 95.6, 98.8% | 0 | 1.52 to 1.55 |

The rows are from different machines, and the two changes were not measured separately.

## Against release 0.2.0

`14f4430` alternated with `403234c` on the 201 cores of [the reference cluster](scaling-0.3.0.md#method). Index machines now have three cores in place of four, and each site has a fourteenth storage machine.
I did not run fewer and larger machines: twelve storage machines of three cores leave 23 cores per site for gateways, and fewer need a narrower code.

| | This release | 0.2.0 |
| --- | --- | --- |
| 9,000 PUT/s within 250 ms, % | 99.00; 99.86; 99.94; 99.82 | 99.28; 99.53; 99.06 |
| 11,000 PUT/s | 98.42; 98.28; 99.63; 99.48 | 84.39; 89.80; 97.48 |
| GET p99 at 11,000, ms | 145; 141; 110; 112 | 389; 199; 170 |
| PUT p50 at 5,000, ms | 145 in all | 118; 122; 116 |
| p50 above 1 MiB at 5,000, ms | 283 to 291 | 182 to 190 |
| µs per PUT at 5,000 | 5,020; 4,950; 4,890; 4,970 | 7,000; 7,000; 6,930 |

The fault schedule ran only once with 0.2.0, for lack of machine time. Entries are the highest PUT p99 of a second, in ms:

| At 6,000 PUT/s | This release | 0.2.0 |
| --- | --- | --- |
| An index leader is paused | 565; 397; 414 | 2,720 |
| An index leader is killed | 504; 406; 406 | 745 |
| Index machines are cut off | 348; 479; 471 | 1,589 |
| A site is cut off | 713; 844; 631 | 3,441 |
| It returns | 307; 397; 549 | 3,375 |
| A site is down during a rebuild | 283; 381; 315 | 4,391, and no PUT in time |
| Failed or refused requests | 0 | 91,124; its timeouts violate P4 |

## What limits it

- **Any one starved machine.** A gateway carries 3% of the PUTs and an index leader about a quarter, so either can spend the whole 1%. In the first run at 11,000,
  one gateway lost 1.4 of its 3 cores to its host, and had 83% of the time of all slow uploads. In the second, an index machine lost 0.8, and the commit stage had 56%.
  In the two good runs that time divides into batch 23%, send 9%, sync 29% and commit 28 to 37%. Nothing moves clients away from a slow gateway except their balancer.
- **From 12,000 to 13,000 PUT/s, the slowest storage machines.** They saturate at about 1.4 busy cores, of which tristore has 0.45 and the network most of the rest.
- **Fixed cost.** The processes take 2,100 µs for each further PUT on a base of 14 cores, which alone is 2,900 µs per PUT at 5,000. A gateway then writes 2.65 units per PUT.
  The target of 3,000 µs needs fewer writers or a narrower code at low rates.
- **A site's loss** delays stripes by the timeout that detects it. They are then written again beside new ones, at 2.4 bytes per byte on two thirds of the machines.
  That backlog, and not the index, took most of the worst second in the traced runs.

## Mistakes

A 3 s processor loop on idle machines found none that was starved: hosts withheld time only under the real load, and not from the same machines for long.
I chose 111 of 129 machines by a trial load, and one of them was starved three minutes later. I replaced it after the first pair of runs, and discarded unread a run that had just begun.
