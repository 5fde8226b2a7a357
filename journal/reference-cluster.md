# Dividing 204 cores

## Problem

The targets on 204 server cores were 11,000 PUT/s within the objective, 3,000 µs of processor time per PUT at 5,000 PUT/s, 6,000 PUT/s with a site
down and drives rebuilding, and a p99 below 500 ms in every second of a fault. **Only the last was met, for paused machines and not for a site.**
`docs/scaling.md` in commit `b2b2f82` has the method and the figures of commit `d923c8a`. [put-tail.md](put-tail.md) has the later runs.

## Layouts

Single runs, each with nine index machines of 4 cores. The first row is from other machines and from `a962404`, which lacks the timer slack.

| Gateways | Storage | Within 250 ms at 5,000 and 7,000 PUT/s | GET p99 at 7,000, ms | µs per PUT at 5,000: gateway, storage, index |
| --- | --- | --- | --- | --- |
| 48 x 2 cores | 72 x 1 | 97.5%, 85.6% | | 3,010, 2,580, 1,030 |
| **30 x 3** | **39 x 2** | 99.97%, 99.86% | 97 | 2,390, 1,920, 860 |
| 24 x 4 | 36 x 2 | 99.92%, 99.53% | 120 | 2,300, 1,900, 860 |
| The same, with CUBIC in place of BBR | | 99.95%, 99.84% | 97 | 2,280, 1,800, 860 |

I had recommended the first layout from the [bytes per machine](stripe-sharing.md#where-the-bytes-can-go), and that was wrong. The network's cost follows
packets more than bytes: 2.2 times the rate raises a gateway's tunnel only from 0.35 to 0.52 cores. More gateways make more units, and storage machines of
one core saturated first. The third row was the first load on its machines, so the fourth does not show a gain from CUBIC.

## Release 0.2.0 on the same machines

`403234c` alternated with the runs in the manual, on 30 gateways. It took 6,720, 6,740 and 7,010 µs per PUT at 5,000 PUT/s, against 5,220, 5,290 and 5,290.
Gateways fell from 2,800 to 2,450 µs, storage from 2,980 to 1,900, and the index from 1,040 to 910.

| PUT/s | PUT p50, ms | Within 250 ms, % | GET p99, ms | Objective met |
| --- | --- | --- | --- | --- |
| 5,000 | 133; 150; 124 | 99.54; 87.22; 99.93 | 137; 260; 81 | 2 of 3 |
| 7,000 | 141; 162; 130 | 99.36; 86.60; 99.84 | 126; 236; 95 | 2 of 3 |
| 8,000 | 145; 182; 133 | 98.86; 70.34; 99.85 | 137; 307; 101 | 1 of 3 |
| 9,000 | 162; 199; 166 | 91.97; 68.53; 87.56 | 215; 446; 266 | 0 of 3 |
| 11,000 | 315; 291; 190 | 24.42; 30.76; 83.55 | 762; 487; 266 | 0 of 3 |

The highest rate within the objective rose only from 7,000 and 8,000 to 9,000 and 8,000 PUT/s; the second pair of runs missed it at every rate. Much of the gain over
the earlier 5,000 PUT/s is therefore the layout's or the hosts'. The versions differ more beyond that rate, and in faults:

| Event | Highest PUT p99 of a second, ms | The same for GET | Failed or refused requests |
| --- | --- | --- | --- |
| An index machine is paused for 4 s | 1,491; 1,491; 696 | 1,425; 1,393; 614 | 0; 0; 0 |
| A storage machine is paused for 3 s | 811; 332; 195 | 696; 219; 124 | 0; 0; 0 |
| A site is cut off | 2,982; 2,785; 3,178 | 4,030; 1,917; 1,753 | 1,947; 1,043; 1,290 |
| It returns after 8 s | 811; 1,360; 713 | 1,884; 1,327; 680 | 0; 0; 0 |

| A site is down | Offered PUT/s | Acknowledged | PUT p50, ms | Within 250 ms, % | GET p99, ms | Objective met |
| --- | --- | --- | --- | --- | --- | --- |
| for 4 to 8 s | 4,000 | 3,594; 3,967; 3,660 | 631; 182; 274 | 0.92; 79.22; 41.05 | 1,851; 479; 1,130 | 0 of 3 |
| for 5 to 9 s, and six drives are rebuilding | 4,000 | 3,956; 3,981; 3,964 | 565; 598; 471 | 0.00; 2.75; 0.38 | 1,982; 1,065; 1,327 | 0 of 3 |
| for 10 to 17 s, and six drives are rebuilding | 6,000 | 4,043; 4,693; 4,311 | 926; 926; 926 | 0.00; 0.00; 0.00 | 2,130; 2,327; 1,819 | 0 of 3 |

## What limits it

- **The tail, not capacity.** At 11,000 PUT/s, 56% of the cores are busy, and tristore is a third of that. The median PUT takes 162 ms, of which the stripe's
  write is about 65. That leaves 90 ms for every pause of a gateway, an index leader, or the slower drives of a group.
- **Starved index machines, probably.** In the second run, a sixth of the PUTs were late at 5,000 PUT/s, while stripes took 52 ms, as in the first. Two index machines
  lost about 2 cores each to their hosts. But the good runs had such a machine too, and replacing both did not reach the objective at 10,000. A store gives up its
  leaderships only after five consecutive slow ticks, which short pauses may never cause. I did not record where the leaders were.
  In that second run, overloaded ranges also refused 324 requests when the fault load started, before any fault.
- **Fixed costs.** From 5,000 to 11,000 PUT/s the processes grow from 26 to 39 cores: 2,100 µs for each further PUT, on a base of 16 cores. That base alone is
  3,200 µs per PUT at 5,000. It needs fewer units at low rates, from a narrower code or from fewer writers.
- **Repair.** An outage alone keeps the objective at 4,000 PUT/s. With six drives rebuilding, the median PUT rises from 150 to about 240 ms, although the busiest storage
  machine uses 1.5 of its 2 cores even at 6,000. Ten drives share one disk and one tunnel here, and repair yields to clients drive by drive. The cause was not isolated,
  and 6,000 PUT/s was not tried without repair.

After the third run, with the site still cut off, the 20 clients read their keys back with 96 requests each. One finished within the 25 s that I allowed, with 10,602 correct keys;
the others were cancelled, so the read-back is incomplete. Over that whole run, gateways fetched 1.73 bytes from drives per byte that they sent.

## Mistakes

Two attempts measured nothing: first the clients did not wait for the servers, and then the common start time had passed.

## Release 0.4.0 against 0.3.0

**On these machines 0.4.0 has a lower median and no higher limit, and takes 13 to 24% more processor time.** The targets were 14,000 PUT/s, a median of 85 ms and 2,500 µs.
Its gains under starved machines ([starved-index-stores](starved-index-stores.md), [peer-health](peer-health.md)) did not show, although the hosts withheld 6 to 13 cores.

A first pair had 14 storage machines and 10 gateways per site. The new build then hedged 16 to 33% of its reads, which loaded the storage machines that were already slow.

| PUT/s | In time, %: 0.3.0; new | GET p99, ms | Shard reads per second |
| --- | --- | --- | --- |
| 9,000 | 99.05; 99.54 | 122; 120 | |
| 12,000 | 92.9; 85.3 | 178; 223 | 9,400; 17,000 |
| 14,000 | 61.2; 9.9, with 1,400 refusals per second | 414; 348 | not read; 26,500 |

A file transfer overlapped the last two steps of 0.3.0, and the new side may have mixed two builds. All 42 storage machines were at 1.4 of 2 cores, and the sync stage rose equally
on all gateways. So hedges got a hard budget, the stripe interval now follows the queue delay, and the layout has 16 storage machines and 9 gateways per site.
These are the alternating runs of `f194536` and `a174ea6` on another set of machines, in their order:

| PUT/s | Release | In time, % | PUT p50, ms | GET p99, ms | µs per PUT |
| --- | --- | --- | --- | --- | --- |
| 9,000 | 0.3.0 | 98.38; 99.71; 99.64 | 145; 145; 145 | 141; 97; 101 | 3,619; 3,643; 3,673 |
| | 0.4.0 | 99.12; 98.76; 99.42 | 122; 116; 116 | 137; 128; 130 | 4,549; 4,455; 4,495 |
| 12,000 | 0.3.0 | 96.57; 99.39; 98.70 | 154; 150; 150 | 203; 114; 137 | 3,221; 3,178; 3,162 |
| | 0.4.0 | 95.01; 98.71; 98.78 | 150; 137; 137 | 215; 145; 145 | 3,876; 3,751; 3,764 |
| 14,000 | 0.3.0 | 92.91; 93.21; 94.03 | 166; 166; 166 | 236; 203; 219 | 3,042; 3,049; 3,002 |
| | 0.4.0 | 81.95; 91.92; 92.96 | 190; 174; 170 | 307; 199; 207 | 3,506; 3,458; 3,370 |
| 6,000, a site paused | 0.3.0; 0.4.0 | 99.39; 99.35 | 141; 118 | 101; 120 | 3,583; 4,265 |
| 8,000, a site paused | 0.3.0; 0.4.0 | 98.41; 93.79 | 154; 158 | 133; 266 | 3,229; 3,735 |

With all sites up, 0.4.0 rebuilt 0.95 GB in 18 s, and read 2.5 bytes per byte in its first 10 s; 0.3.0 wrote 18 to 27 MB/s, and had not finished after 35 s. With the site paused, 0.4.0 raised the lowest margin
from 2 to 5 within 10 s, and its backlog rose once, at the step to 8,000 PUT/s. That of 0.3.0 stayed at margin 2.

Three later changes are not in these runs: the [admission to the page cache](shard-file-io.md#reads), a limit on index hedges, and a shorter wait of large records.

What the stages suggest, untested:

- Batch and send fell from 59 to 21 ms, but sync rose from 26 to 36. Shorter intervals mean more units, and the tunnel's cost follows packets. A minimum of 45 ms, as in the prototype, was not tried.
- The commit stayed at 55 to 60 ms, and the index takes 25% more processor time.
- In the outage, stripes of 9+15 sent 7% more bytes at 8,000 PUT/s, where the storage machines are the limit.

## After fewer units and a fixed interval

[units-per-put](units-per-put.md) has the cause of that regression. These are alternating runs of `08446b4` and `f194536` on a third set of machines, in their order.

| PUT/s | Release | In time, % | GET p99, ms | µs per PUT | Cores withheld |
| --- | --- | --- | --- | --- | --- |
| 9,000 | 0.4.0 | 99.47; 97.03; 99.86 | 130; 227; 116 | 3,748; 3,818; 3,634 | 15; 23; 12 |
| | 0.3.0 | 98.93; 99.17; 99.61 | 133; 137; 122 | 3,412; 3,427; 3,432 | 16; 17; 13 |
| 14,000 | 0.4.0 | 99.28; 94.78; 99.48 | 128; 291; 137 | 2,922; 2,997; 2,886 | 12; 21; 13 |
| | 0.3.0 | 96.63; 97.67; 90.71 | 174; 199; 260 | 2,991; 3,020; 2,965 | 13; 14; 18 |
| 9,000, a site paused | 0.4.0 | 99.61; 96.49; 99.18 | 133; 203; 141 | 3,281; 3,340; 3,334 | 10; 15; 11 |
| | 0.3.0 | 81.15; 92.59; 73.10 | 315; 158; 299 | 3,155; 3,076; 3,050 | 13; 7; 11 |

**Both rates were met in two of three runs; the median of 85 ms, the 2,500 µs and a fifth of the late requests were not.** In the second run the clients' own send delay rose from 3 to 9 ms.
The median is 116 ms: half of the interval, 10 ms of bursts, a round trip for the stripe, and 53 ms of commit. An interval of 25 ms had the same median, because it doubled the units.

## Full size

One run of `08446b4`; [the manual](../docs/scaling.md#full-size) has its table. Its windows were fixed beforehand. On other hosts with the same layout, and with another client, 0.3.0 had
94.8% in time at 80,000 PUT/s, 96.0% in the outage and 94.6% at the return.

- The whole step of 35 s at 80,000 PUT/s had 99.01% of the PUTs and 98.99% of the GETs in time. Its third second had 95.8%, and that of the date change 98.5%. 100,000 was not tried.
- At that rate the mean stages were batch 22 ms, send 16, sync 25 and commit 61. The commit had 51% of the slow uploads' time, and receiving the body 24%. 46% of the cores were busy.
- In the second of the pause, 82% were in time. Every second of the return had at least 99.5%.
- Sampled every 8 s, the backlog that could be rebuilt was 22.4, 15.6, 8.2, 4.9, 2.2, 0.60, 0.37, 0.56, 0.01 and 0 GB, so it rose once.
  The rebuild was thus nearly over halfway through the measured 60 s; the seconds before that were no slower. Another 10.5 GB awaited the site, and took under 16 s after its return.
- The lowest margin was 4, and 5 after the rebuild. The scrubber read 2 GB/s on average in those 60 s.

One earlier run on the reference cluster, at 5,000 PUT/s on noisy hosts, paused and killed single index and storage machines. No second had a PUT p99 above 332 ms.
A site's pause gave 778 ms, from one starved gateway whose timeout has since been [limited](site-outage.md), and three of the 12 seconds after its return missed the objective.
