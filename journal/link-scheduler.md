# Scheduling a node's link

**Measured on commit 261b4f9,** a line of development beside release 0.4.0, which this entry calls 0.4.0. The design was ported in 0.5.0.

## Decision

Transfers of large objects and of background work wait in the process for a window (`rpc.Scheduler`), one for each priority and
direction. A window follows the queue delay that its own transfers meet, so it needs no configured bandwidth and no protocol change,
and it also finds a bottleneck at the peer. A download is scheduled by delaying its request. The scheduler replaces the pacers of bulk
stripes, small stripes, bodies, repair and repacking, the joining rules, and the backlog rule of outages.

Rejected without a trial: a lane for large objects. Separate connections gave no priority on real machines, would double the
connections, and would mostly be in TCP's slow start. Not built: scheduling of the bodies between gateways and clients.

## Problem

The pacers estimated a rate from the offered load, and stopped once the queue was long. With `--node-bandwidth 15MB`, 40 clients that
upload 8 MiB each then put seconds of bytes before every index message. Real processes, 20 small requests per second for 30 s, one run each:

| | Failed small requests | Small PUT p50 / p99, ms | Small GET p99, ms | Large PUTs, MB/s |
| --- | --- | --- | --- | --- |
| 0.3.0 | 184 of 534 | 1,819 / 9,306 | 9,830 | 3.0 |
| Scheduler | 0 of 598 | 291 / 397 | 348 | 7.7 |

The admitted large uploads took up to 37 s, and seven were refused after a step had timed out.

## Method

`TestLatencyOfStarvedMachines` in virtual time, 18 s, one run per cell. A cell has the percentage of PUTs in time, then GET p99 and large
PUT p99 in ms. Differences of one point, and of a third in a p99 of an overload, are noise. The cases are `-bandwidth-factor 0.5`, `-site-down`,
a link overload (`-bandwidth-factor 0.1 -total-rate 600`), and a seek overload (`-seek-time 25ms`).

## First version: uploads only

Seed 1, cumulative. A star marks two to four refused large PUTs.

| Change | Starved | Halved links | Site down |
| --- | --- | --- | --- |
| 0.3.0 | 98.71; 130; 1,163 | 92.05; 210; 1,425 | 90.60; 141; 1,196 |
| No extension of the stripe interval | 97.86; 137; 1,130 | 92.84; 266; 1,261 | 87.59; 153; 1,228 |
| A window for the pacers: 10 ms, 1 MiB, share after 1 s | 97.77; 141; 712 | 93.19; 251; 1,720 * | 89.96; 194; 1,261 |
| No joining | 98.16; 133; 745 | 96.87; 174; 2,129 * | 89.30; 137; 1,040 |
| Share after 250 ms | 97.41; 130; 630 | 97.33; 157; 2,015 * | 89.91; 157; 1,654 * |
| Target 25 ms | 98.13; 137; 487 | 95.48; 198; 1,884 * | 89.86; 133; 614 |
| Interval at most 45 ms | 99.09; 149; 454 | 97.68; 194; 1,425 | 91.01; 169; 778 |
| 20 ms, 2 MiB, share after 500 ms | 99.47; 149; 405 | 98.29; 194; 1,490 | 90.99; 182; 696 |

I expected a gain from deleting the extension, but late commits had already removed it in this model. That version's upload took 13.7 s on a
link that needs 11.2 s. A pause of the small uploads raised the window to 16 MiB, the burst made a site look silent, and stripes were written twice.

## Second version

One window now serves with and without small objects, and only its target changes. Its step is proportional to the error. The base latency
rises only with transfers that had little before them, because it would otherwise follow the window's own queue. Against the tree
without the extension, seed 1, it gave 98.13; 149; 462 for 98.33; 125; 1,294 when starved, and 96.77; 186; 1,294 for 91.88; 215; 1,327 on halved links.
PUT p50 fell from 137 to 111 and from 157 to 128 ms.

The test of the slow link found four ways in which large objects still had the priority of small ones:

- Objects below 16 MiB have records of 1 MiB, which filled the memory pool of small objects. They now get half of it.
- The same records were read as small ones, so the size of the object now decides.
- Without free memory, a large upload wrote short records into small stripes.
- An initial window of 8 MiB, chosen for a recovery point on the idle link, survived until the first photo.

## Each rule disabled in turn

| Rule | Without it | Kept |
| --- | --- | --- |
| Scheduling of downloads | 97.78; 174 against 97.48; 161 on halved links, where the model reads no videos. Its test of a slow link fails. | Yes |
| Target 20 ms and 2 MiB, against 10 ms and 1 MiB | 96.26 against 97.48 on halved links, and 7 large PUTs refused | Yes |
| Guaranteed share of large objects | 9 and 18 refusals when a site fails, against none | Yes |
| Large records wait for each other | 96.85 against 97.48 on halved links, and 7 stripes for 2 | Yes |
| Index batches wait for a burst | The mean commit takes 61 ms for 53. Either of its two conditions alone is within 3 ms. | Yes |
| Large uploads inherit the overload of small ones | 4,575 small PUTs admitted in the link overload, against 5,789 | Yes |
| They add the delay of small ones | 5,143 | Yes |
| Large uploads alone are no overload | Parallel parts to slow drives are refused. | Yes |
| Latency must confirm an overload | 3 and 0 refusals when a site fails | Yes |
| The backlog of the onset fails | Uploads take 8.8 s after a stall, against under 4 | Yes |
| An overload halves the least window | 5,474 and 5,371 small PUTs admitted, against 5,809 and 6,114 | Yes |
| Fast increase, stalls and idle time in the limiter | Only their own tests fail. The model never regains capacity. | Yes |
| Reads from idle drives hide no backlog | No change, but the model has no overload of reads | Yes |
| Units for the own site go last | 98.79 and 97.71 against 98.64 and 97.48 | **No** |
| Records of failed stripes get stripes of 2 MiB | PUT p99 of 323 to 389 ms when a site fails, against 315 to 364, in four seeds | **No** |
| Late large records get 11 MiB, and an overload halves the stripes | 1,589 refusals in the seek overload, against 1,902 | **No** |
| The window shrinks while a stripe is 200 ms late | Needed, but harmful: one early acknowledgment reopened 16 MiB on slow drives. It now always applies. | **Replaced** |

Counting the stripes in flight, at most four small ones, cut the refusals of the seek overload from 1,902 to 57 together with those deletions.
Large uploads that yielded then looked like an overload, with 6 and 1 refusals when a site failed. A target of 1.5 s ended them, but admitted a fifth
fewer small PUTs in the link overload. Only the onset is therefore later. With 0.5 s, one further run refused two large PUTs; with 1 s, none of three did.

Twelve controllers are gone: the five pacers, joining, the backlog rule, the extension, and the four rules that were not kept. The scheduler and the memory quota are new.
Numeric constants and default settings in `flow` fell from 93 to 75. With `extent`, `peerhealth`, `object`, `index` and `rpc` they went from 234 to 237,
because the scheduler, hedged index reads and slow-machine detection added as many. The aim was half. The others have an effect, or were not tried.

## The stripe interval

| Interval, seed 2 | Starved; PUT p50 | Halved links | Hard disks, `-seek-time 8ms -total-rate 475` |
| --- | --- | --- | --- |
| 45 ms | 98.64; 125; 111 | 97.48; 161; 128 | 97.53; 149; 121 |
| 25 ms | 98.89; 145; 99 | 96.76; 251; 111 | 98.12; 169; 141 |
| 25 ms plus the queue delay, at most 45 | 98.68; 130; 105 | 97.83; 206; 128 | 98.03; 149; 121 |

These cells end with PUT p50. The last rule failed on the reference cluster, where processors limit the storage machines. At 12,000 PUT/s it closed 915 stripes
per second for 549 in 0.3.0, and 85% of the PUTs were in time for 93%, though hedged reads had also multiplied. From the two runs I estimate 120 µs of storage CPU per message.
The model had no such cost. With `-message-cost 1400us -total-rate 1800` and no stalls:

| | In time; GET p99 | Stripes per second |
| --- | --- | --- |
| At most 45 ms | 99.35; 174 | 175 |
| 80 ms | 99.55; 153 | 117 |
| Plus the queue delay, at most 100 ms | 99.83; 231 | 155 |
| Plus twice the delay of the unit that completes two thirds, to ignore slow machines | 99.87; 210 | 146 |
| That, and large records wait ten times that delay | 99.98; 145 | 147 |
| **Plus the queue delay, at most 80 ms, and large records wait five times that delay** | 99.98; 121 | |

At 1,700 µs, which is an overload, no longer interval helped: 75% were in time with 45 ms, and 40 to 72% with the others. The model charges each 64 KiB, so it understates the gain.

That wait was first limited to 250 ms, which made large PUTs on one saturated machine as slow as in 0.3.0 again. These are photo PUTs from 512 connections,
with 12 nodes on 8 cores of a busy machine, alternately. Throughput varied twofold between runs, so a cell is the p50 of large PUTs divided by that of small ones.

| 0.2.0 | 0.3.0 | At most 250 ms | **At most 75 ms** |
| --- | --- | --- | --- |
| 1.22; 1.33; 1.27 | 2.06; 1.95 | 1.88; 1.91 | 1.42; 1.45; 1.42 |

## Overload

`measure overload` for 40 s, one run each on a busy machine: with a limited link, goodput was 99% of the peak and the slowest request took 2.7 s; with slow drives,
93% and 1.9 s. With one core for the gateway it was 71%, and 85 and 91% in runs of 20 s, against 111 and 83% for 0.3.0. Most of those refusals now name the storage path.

## The rules in 0.4.0

Each node schedules its link in both directions, and needs no configured bandwidth. Transfers of a lower priority wait in the process,
and take what the higher ones leave: on an idle link, all of it.

| Priority | Traffic | Queue that it causes beside a higher priority | Guaranteed share |
| --- | --- | --- | --- |
| 1 | Index messages, and objects up to 1 MiB | | |
| 2 | Larger objects | About 20 ms | 2 MiB in flight and, after 0.5 s, as many bytes as small objects |
| 3 | Background work, which each drive also limits | About 10 ms | One request in flight |

| Decision | Rule |
| --- | --- |
| Closing a stripe | When it has 4 MiB or most concurrent uploads, or after 45 ms or the mean latency of stripes, at most 80 ms. A lone upload does not wait. Under load, large records [fill small stripes](units-per-put.md), and wait up to 540 ms for that. |
| Write windows | About 200 ms of throughput is in flight. Drives that fall behind get fewer and larger stripes. |
| Slow machines | A machine is slow while it often answers later than the others of its site. Writers leave a group in which two slow machines can delay a stripe, if a quarter of the groups are better. |
| Hedging | A late read also asks the rest of its triple, and later any drives that decode it. The earliest hedges add at most a fifth to the requests, and stop when all machines have queues. While all drives are slow, only reads that have taken 1 s are hedged. |
