# Fewer stripes on more gateways

**Partly superseded:** the [link scheduler](link-scheduler.md) has replaced the pacers.

## Problem

On separate machines, gateways saturated while 60% of the cores were idle. A PUT of the main job, with its share of the reads,
moves 630 KB through a gateway's single-threaded network path, and 400 KB through those of the storage machines. More gateways
spread those bytes. But each sent about 16 stripes per second to 36 drives at any rate, and the cost of storage follows the units.
Large records, 2% of the PUTs, caused 30% of the stripes.

## Where the bytes can go

All figures in this section are **derived**, for 11,000 PUT/s on 168 cores without the index, and ten stripes per second and writer.
Eighteen gateways missed the objective at 227 MB/s each.

| Option | Writers | MB/s through a gateway's machine, both ways | KB per PUT, all machines | Units per PUT |
| --- | --- | --- | --- | --- |
| 18 gateways of 4 cores | 18 | 385 | 1,030 | 1.4, in full stripes |
| 36 gateways of 3 cores | 36 | 193 | 1,030 | 1.4, in full stripes |
| **48 gateways of 2 cores** | 48 | 144 | 1,030 | 1.6 |
| A gateway on each of 84 storage machines | 84 | 135 | 1,030 | 2.7 |
| The same, with small bodies forwarded to 24 of them | 24 and bulk stripes | 94, or 307 on a writer | 1,220 | about 1.7 |
| 48 gateways, and a peer computes the third unit of each triple | 48 | 119 | 1,250 | 1.6, in 2.1 messages |
| 48 gateways, and one message to a distributor in each site | 48 | 144 | 1,630 | 1.6 |

- **Forwarding** concentrates on the writers what more gateways were meant to spread. At half of this rate it would save processor time,
  but a paused writer would then stall the requests of other gateways.
- **A third unit** needs both others, so the gateway saves one transfer and the storage machines add two.
- **Several units in one message** needs several slots on one machine, which placement avoids when a site has 12 machines.
- **A narrower code at low rates** must not weaken the outage during a rebuild, which excludes 12+12 (9% against 0.26%). 9+12 on 21 slots
  is safer than 18+18, with 42% fewer units and 17% more bytes. It helps only below the peak, where bytes are not the limit, and fences
  and seals would have to allow for a subset of a group. It is the next step for processor time at low rates.

None of these was built. Many small gateways need only fewer stripes on each. On real machines, [30 gateways did better than 48](reference-cluster.md).

## Fewer stripes

1. **Joining.** Up to 2 MiB of large records join each small stripe. The bulk stream keeps the stripes that are full anyway, so a video
   is still paced, and is acknowledged separately.
2. **Extension.** A fixed longer interval would miss the objective where links or commits are slow. The gateway instead measures each small
   upload from its append to its commit, and adjusts the interval so that 1% take over 200 ms. The other 50 ms are for the client's
   transfer. It never shortens the interval below the earlier rule's, because more stripes would deepen an overload.
3. **Pacing small stripes.** A full stripe is a burst of 8 MiB, and a GET passes the gateway's link three times.

The model has the real writer and drive service in virtual time: one gateway behind a FIFO link, 18+18, 20 ms between sites, the photo mix,
and commits of 35 to 55 ms. GETs are three messages on that link. Each cell is one run of 16 s: units per PUT; PUT p99 / GET p99 in ms.

| Policy | 230 PUT/s, 130 MB/s | 230 PUT/s, 200 MB/s | 230 PUT/s, 400 MB/s | 105 PUT/s, 200 MB/s |
| --- | --- | --- | --- | --- |
| Before | 2.58; 204 / 143 | 2.71; 164 / 78 | 2.91; 145 / 51 | 5.89; 146 / 56 |
| Joining and extension | 2.06; 207 / 141 | 1.90; 199 / 76 | 1.73; 199 / 55 | 3.55; 200 / 68 |
| The same, no joining from a queue delay of 25 ms | 2.26; 211 / 142 | the same | the same | the same |
| Paced at twice the mean rate | 2.08; 216 / 115 | 2.00; 203 / 52 | 1.96; 203 / 42 | 3.96; 205 / 44 |
| Paced at three times | 2.08; 218 / 131 | 1.91; 201 / 53 | 1.90; 199 / 42 | 3.87; 209 / 44 |
| **At three times, for at most 35 ms** | 2.06; 209 / 123 | 1.89; 200 / 57 | 1.78; 200 / 44 | 3.81; 200 / 53 |

At 160 MB/s, the units fell from 2.62 to 2.29 by joining 1 MiB, to 2.17 by joining 2 MiB, and to 1.98 with the extension.

The price is median latency: 12 to 33 ms for small PUTs, and 80 to 115 ms for those above 1 MiB. Stripes of 4 MiB cannot go below
1.37 units per PUT. [gateway-cpu.md](gateway-cpu.md) has the processor time of each change on real processes, and
[fixed-cost.md](fixed-cost.md) that of fewer writers and of 9+12.
