# Units and packets per PUT

**Measured on commit 261b4f9,** a line of development beside release 0.4.0, which this entry calls 0.4.0. The design was ported in 0.5.0.

## Problem

On the [reference cluster](reference-cluster.md), 0.4.0 took 13 to 24% more processor time per PUT than 0.3.0, and storage machines were the limit.

## Counts

`measure cost -nodes-per-site 16 -drives-per-node 8 -index-nodes-per-site 3 -rate 450`, in a network namespace whose loopback has an MTU of 60,000.
`ss -ti` gave the packets between gateways and storage. Three alternating runs of 8 s, per PUT. The second run of the last column had a fifth more bytes, from its videos.

| | 0.3.0 | With the link scheduler | Now |
| --- | --- | --- | --- |
| Units | 1.68; 1.67; 1.52 | 3.44; 3.61; 3.33 | 1.99; 2.17; 1.99 |
| Shard reads | 0.74; 0.71; 0.68 | 0.97; 1.01; 0.98 | 0.69; 0.82; 0.76 |
| Packets with data | 10.2; 10.0; 9.2 | 12.9; 13.7; 12.5 | 10.0; 12.1; 10.0 |
| Pure ACKs of gateways | 1.70; 1.71; 1.71 | 1.17; 1.24; 1.14 | 0.75; 0.97; 0.78 |
| Pure ACKs of storage | 1.96; 1.93; 1.79 | 2.60; 2.86; 2.60 | 2.15; 2.29; 2.08 |
| Storage: `read` and `write` calls | 10.7; 10.5; 9.8 | 17.7; 18.4; 17.1 | 10.9; 12.4; 11.3 |
| Storage: context switches | 25; 25; 23 | 44; 46; 44 | 28; 31; 28 |
| Storage: µs | 1,588; 1,612; 1,426 | 2,360; 2,327; 2,258 | 1,597; 2,167; 1,776 |
| PUT p50 / p99, ms | 125 / 178; 123 / 178; 123 / 174 | 95 / 145; 95 / 141; 93 / 141 | 101 / 137; 128 / 219; 107 / 149 |
| Large PUT p99, ms | 532; 438; 356 | 380; 364; 364 | 761; 1,097; 843 |

**The regression was the number of stripes.** The interval had fallen to 25 ms, and each large object closed stripes of its own. Shorter units also split more
photos, which causes the further reads. Hedges were under 0.01 per PUT, and appends and reads explain the packets, so pings and probes do not matter.
The longer sync stage was partly accounting: the send stage had fallen from 15 to 2 ms.

## Changes

These are single runs in virtual time, with 400 PUT/s per gateway and storage links of 39 to 59 MB/s. Rows are cumulative up to the bold one.

| Change | Units | Reads per GET | PUT p50 / p99 | GET p99 | Mean commit |
| --- | --- | --- | --- | --- | --- |
| None | 3.35 | 2.61 | 105 / 145 | 70 | 49 |
| An interval of 45 ms, or the stripes' mean latency | 2.87 | 2.44 | 107 / 157 | 74 | 47 |
| Large records fill small stripes | 2.11 | 2.15 | 117 / 169 | 78 | 50 |
| **Small stripes are sent in bursts, the own site last** | 2.15 | 2.11 | 109 / 153 | 68 | 44 |
| Not kept: stripes of up to 6 MiB | 2.15 | 2.09 | 111 / 165 | 72 | 45 |
| That, with an interval of 60 ms | 1.63 | 1.91 | 125 / 174 | 76 | 46 |

- **Filling** stops at twice the mean payload of the small records. A stripe that is already large gets nothing, and neither do the short stripes of a slow link.
  It also spreads a video over time, and doubles the tail of large PUTs. A limit of 2.5 saved 1% more units, and had 95.7 and 99.5% in time in an outage, against 99.6 and 99.9%.
  That may be noise: the final code had 95.8 and 97.4% there (`-fault site`), and one run without filling, bursts and the longer interval had 99.97%.
  My first version let the short tail of an object wait for a small stripe at any load, and full records behind it; a burst of large objects then exhausted the memory.
  Records now wait only if a whole MiB fits, and while they hold under a 32nd of `memory_limit`.
- **Bursts** cost small PUTs nothing, because their commits no longer wait behind a whole stripe. Spreading every stripe over 30 ms did cost them on congested links,
  so the rate is now fixed: 1 MiB in a sixteenth of the interval.
- **`TCP_QUICKACK` is cleared before each write,** so that the next request carries the ACK of a response. Gateways sent 0.74 pure ACKs per PUT in place of 1.02, in one pair.
  Linux always acknowledges two full segments, so those of storage remain.
- **Paths with segments above 9,000 bytes use Reno,** as loopback did. The kernel of these runs cannot delay packets, so they do not show its effect.

## The busiest storage machine

Control balanced open extents over drives, although a machine's link and processors saturate first. A writer also alternated between two groups, so its open extents
did not show where its bytes went. Small stripes now stay in one group, which has four of the writer's six extents, and a group's cost includes the load of its nodes.

| Load of the busiest node, relative to the mean | Before | After |
| --- | --- | --- |
| The allocator's term alone, in a model of 27 writers and 48 nodes | 1.18 | 1.10 |
| The same with 156 writers and 225 nodes | 1.24 | 1.20 |
| Both changes, 27 real gateways with about 25 PUTs each, which adds noise | 1.18; 1.19; 1.17 | 1.12; 1.14; 1.14 |

I expected 1.06 at both sizes. Even as the only term, the nodes' load gave 1.08 and 1.17, and a sample of 512 groups no more.
The counts of extents are only an estimate of the bytes; with five of six in the first group, the model gave 1.06 and 1.11. Writers would have to report their rates.

## Rules disabled in turn

Sixteen seconds of starved storage machines on halved links gave 99.1 and 99.6% in time with two seeds. Without any one of twelve rules of the link scheduler and the batcher
it gave 98.6 to 99.7%, so that scenario cannot tell them apart. Most serve another case, for which a test then fails.

| Rule | Without it | Kept |
| --- | --- | --- |
| Large records wait five times the queue delay | Filling replaces it. | **No** |
| One response has a limited weight in the timeout of grants | No test fails. | **No** |
| Own thresholds for the wait of large records, and for work after a send | Two others have nearly the same values. | **No** |
| The scheduler's initial window | The first large stripe takes several round trips. | Yes |
| Only a full window grows; only an early transfer raises the base latency | Disabled together, two tests of the queue delay fail. | Yes |
| Base latencies by site, and their drift | No test fails, but the models have no unequal sites and no change of route. | Yes |
| The interval follows the latency | 99.06% in time and a GET p99 of 157 ms, against 99.51% and 128, at 370 PUT/s per gateway | Yes |
| Bursts | 98.88% and 161 ms, against 99.51% and 137 | Yes |
| Bulk stripes are two intervals apart | No change in the model. On separate machines, [spreading videos](put-tail.md#options) had the only clear gain. | Yes |
| Background transfers are split | GET p99 of 59 ms during a rebuild, against 50 | Yes |

Four constants are gone and six are new, so the aim of half as many is missed again.

## On the reference cluster

One run each, on hosts that withheld 23 to 32 of the 204 cores. Cells are the percentage in time, GET p99 in ms, and the µs per PUT of the storage machines with their tunnels.

| PUT/s | 0.3.0 | **These changes** | With BBR | With 65 ms |
| --- | --- | --- | --- | --- |
| 9,000 | 98.0; 170; 3,998 | 99.0; 150; 4,005 | 96.2; 260; 4,087 | 96.9; 150; 3,773 |
| 12,000 | 96.0; 231; 3,600 | 96.4; 170; 3,395 | 89.9; 332; 3,524 | 89.5; 195; 3,407 |
| 14,000 | 76.0; 348; 3,534 | 90.9; 252; 3,254 | 88.3; 348; 3,373 | 93.3; 203; 3,184 |
| 9,000, a site down | 87.1; 211; 3,745 | 87.5; 283; 4,327 | 76.5; 430; 4,209 | 95.8; 199; 4,216 |

The newer builds also have changes to the index, hashing and hedging. In the last row their intervals were nearly equal, so its spread shows the hosts' noise.

- The regression is gone with all sites up, and **no run met the objective.** At 14,000 PUT/s the busiest storage machine had 1.05 times the mean bytes, against 1.17.
- Three gateways that lost a core each had about half of the slow uploads' time. The least idle storage machine had 0.13 cores left, and the mean one 0.75.
- The process is a third of a storage machine's time, and fewer units save little more. The rest probably follows the bytes, which the code fixes at two per byte.
- With a site down, repair added 28% to the bytes that storage received, and 9+15 another 8%. Starved machines took 8 to 15 MB/s of repair, and the others about 35.
- `GOMAXPROCS=1` had saved a storage process 16% on one machine. In the last column, half of the storage machines had it, and saved about 1% of their time.

## Filling and the interval under congestion

The misses in the virtual outage were not noise. Large records in a small stripe bypass the link's scheduler, and an interval that follows the latency makes each stripe larger still.
Both spend the margin exactly when it is gone. Cells are the percentage of PUTs in time in `test/outage`, for two seeds; a repeated seed differed by up to ten points.

| Rule | A site down, 300 PUT/s per gateway | That, starved, at 250 | All sites, at 430 | At 500 |
| --- | --- | --- | --- | --- |
| Always fill; the interval follows the latency up to 80 ms | 96.5; 98.3 | 71.6; 72.1 | | 76.1; 76.5 |
| Never fill | 97.4; 98.7 | | | |
| The interval follows only the queue delay | 96.4; 98.9 | | | |
| No filling above a queue delay of 30 ms | 97.2; 99.8 | | | |
| The last two together | 97.9; 99.6 | 93.1; 91.9; 92.8; 82.4 | 99.2; 97.3 | 78.5; 87.5 |
| That, with 18 ms | | 84.4; 83.2 | 98.9; 93.0 | |
| That, with 30 ms and always 10+14 | | 66.3; 49.2 | | |
| **No filling above 30 ms, and a fixed interval of 45 ms** | | 96.7; 96.0 | 97.0; 93.8 | |

At 430 PUT/s the mean wait for a stripe was 23 to 25 ms with either interval, so I took that column's differences for noise. The window of four stripes still makes larger ones on slow drives.
GET p99 stayed above 350 ms in every starved run. The rule "the interval follows the latency" of the earlier table is therefore deleted.
