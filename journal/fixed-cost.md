# The fixed cost of the main job

## Problem

At 5,000 PUT/s the [reference cluster](put-tail.md#against-release-020) takes 4,950 µs of processor time per PUT, and the target is 3,000.
**This work did not lower that figure measurably.** It found what each remaining option would give. No run was on separate machines.

## Method

`test/cost -index-nodes-per-site 3 -nodes-per-site 12 -drives-per-node 10 -rate 167` has that cluster's rate per gateway, 18+18, 20 ms between sites and mutual TLS.
`GOMAXPROCS` was its core count for each role. With 6 or 9 gateways, on 12 cores and one virtual disk of a shared machine, it has the same 2.6 units per PUT and
4,400 to 5,100 µs. Its storage and index processes have a fifth or a third of their real load, so the index's share is too high.

## Profile

Nine gateways, per PUT. The times are from one profile before the changes below, and the counts from one run after them.

| | Gateway | Storage | Index |
| --- | --- | --- | --- |
| Work | 0.071 stripes | 2.6 units and 0.9 reads | 1.9 envelopes and 0.36 syncs |
| `write` and `writev` | 6.5 | 5.0 | 4.6 |
| All system calls; `futex`, `epoll_pwait` and `nanosleep` | 45; 24 | 81; 52 | 39; 27 |
| Context switches | 14 | 35 | 19 |
| µs in all | 1,700 | 1,670 | 1,070 |
| Go's scheduler and monitor | 290 | 570 | 300 |
| MD5, AES-GCM, CRC32C, encoding and copies | 550 | 280 | 10 |
| Sockets, in the kernel | 280 | 160 | 110 |
| Shard files and the log | | 310 | 100 |

Of the rest, no function of tristore has more than 2% of the total. These processes are idle between two events, so their code probably runs with cold caches.

## Fewer units

Two pairs of clusters side by side, at 1,000 PUT/s. Times are those of gateways and storage together.

| Option | Units per PUT | µs before | After | Verdict |
| --- | --- | --- | --- | --- |
| Half as many gateways, each at the rate that it has at 10,000 PUT/s | 1.84; 1.90 | 3,425; 3,293 | 2,785; 2,781 | The most that forwarding could gain |
| 9+12 on groups of 21, as a prototype | 1.66; 1.68 | 3,363; 3,498 | 2,962; 2,969 | Not built |

- **Forwarding** small bodies to another gateway adds a hop, about 150 µs per PUT by this profile, and lets one gateway stall another's requests. More than two gateways
  cannot share a writer, whose link would then carry more than at 11,000 PUT/s. A balancer that uses fewer gateways at low load has the whole gain without either cost.
- **9+12** stores 17% more until repacking, and 2.8 bytes per byte with a site down. That may lower the peak rate, so writers would need two kinds of groups.
- **No unit is only padding**, because a stripe's units shrink with its payload. With units of 230 KB, a stripe of 2.3 MB could omit four empty triples: 24 units
  in place of 36, at 2.4 bytes per byte. By arithmetic that gains less than 9+12, and it changes the stripe format, sealing and repair.
- **Reads** follow the units too: a stripe has 17 boundaries, whatever the order of its records. A GET takes 2.2 reads.

The stripe policy has little left. One real writer in virtual time, at 167 PUT/s behind 230 MB/s, in single runs of 30 s:

| Policy | Units per PUT | PUT p50 / p99, ms |
| --- | --- | --- |
| **Unchanged** | 2.40 | 133 / 201 |
| Small stripes are sent at 150 MB/s or more | 2.36 | 134 / 200 |
| Half-full stripes keep the extension | 2.31 | 137 / 201 |
| 3 MiB of large records join | 2.38 | 134 / 200 |
| All three | 2.41 | 134 / 202 |
| A target latency of 225 ms | 2.12 | 144 / 222 |

I expected 10% from faster sending, but the link already takes about as long as the pacing. The last row spends half of the clients' margin for about 3% of the processor time.

## Fewer wake-ups

With `GOMAXPROCS=1` the runtime wakes no second thread. In single runs on a quiet machine, gateways took 13% less, storage 6 to 20% and the index about 25%, at the same latency.
But in two runs with one processor for every role, while other jobs overloaded the machine, 9 and 20% of the PUTs failed, and none in the unchanged cluster beside it.
In the second, the client had one processor too. I did not find the cause. Hosts starve the reference cluster's machines often, so this was dropped.

## What was kept

A shorter commit lets the gateway extend its interval. [Three changes](many-gateways.md#commits) shorten it. Fifteen gateways with `-range-write-limit 1500`, on tmpfs and
32 cores that ran nothing else, in three alternating runs:

| | Mean commit, ms | Units per PUT | µs per PUT |
| --- | --- | --- | --- |
| Before | 50.5; 56.2; 49.3 | 2.74; 2.87; 2.62 | 6,950; 5,587; 5,398 |
| After | 47.2; 52.1; 47.9 | 2.44; 2.78; 2.58 | 5,067; 5,517; 5,428 |

The host withheld 4 to 10 cores, and the first run was the first use of its memory. The times show no gain. An earlier series on the disk saturated it, and measured nothing.

## The limit

The latency objective allows a stripe about every 95 ms, so 30 gateways write about 12,000 units a second at any load below the peak. A unit and the reads that it
causes cost 380 to 710 µs in the pairs above. Even at 11,000 PUT/s, with nearly full stripes, that cluster takes 3,300 µs. Fewer writers would give about 4,200 µs at 5,000 PUT/s,
and a narrower code with them about 3,900. The target would also need storage nodes whose threads do not sleep and wake for each request.
