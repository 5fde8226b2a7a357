# Scaling out

`docs/scaling.md` has the method and the final figures. This entry has the path to them.

## What a machine can do

| Cluster | Commit | Result |
| --- | --- | --- |
| 12 x 4 cores, all roles, 6+6 | before `v0.1.0` | 1,600 PUT/s within the objective, at 2.0 cores per machine |
| 36 x 8 cores + 9 index, drives on a loop device | `v0.1.0` | 6,000 met, 8,000 missed by GET p99 (170 ms); 2.9 cores |
| The same, drives on the virtual disk, longer stripe interval | `272db5a` | 8,000 met; 2.5 cores. Two changes at once, so neither gain is known alone. |
| 36 x 4 cores + 9 index | `73c93a3` | 5,000 met, 6,500 missed |

I expected the limit to be CPU, and it never was: machines miss the objective with half of their cores idle.
The tunnel has one thread, the hosts withhold processors in bursts, and a request needs its gateway, nearly
all of 36 drives and an index leader to be prompt. Doubling the cores of a machine bought 1.6 times the rate,
so 4-core machines gave the most within 2,048 cores.

GET p99 failed first. A GET made three inter-site round trips in series. Reading the first record while the
leader confirms the row (`read-prefetch.md`) took its p50 from 75 ms to about 55 ms.

## Messages, not commits, load the index

The index balanced by writes, 8,000 per leader. With 36 gateways, a leader at about 4,100 operations per
second already used 54% of its tunnel thread. With 432 gateways almost every read is a message of its own.
Leaders now count request messages too, and aim for 2,500 per second.

Relays that merge the requests of a site's gateways were rejected by arithmetic: 18 relays x 9 leaders x 125
batches per second x 2 classes is 40,000 messages per second, hardly fewer than without them. More cells
spread the same messages with no further hop.

## Congestion collapse

The first run on 432 gateways stepped from idle to 20,000 PUT/s on one range. **It acknowledged almost nothing
for 60 s.** No simulation had shown this, because none models the capacity of a receiver.

The data path was fine: stripes took 34 ms on the gateway that I examined. But that gateway's 7,000 records
had caused 55,000 index retries. The one leader could not receive 29,000 messages per second, its heartbeats
queued behind them, leadership moved, splits ended with unknown outcomes, and every refusal became another
message. One store grew to 3 GB. The histories had no violation.

A slow ramp on the same processes then reached 40,000 PUT/s within the objective, which showed a metastable
failure and not a lack of capacity. The fix makes a gateway's message rate fall when a store is slow or
refuses: at most two batches in flight per store, and retries in the same paced batches.

| Step from idle to 20,000 PUT/s | `9fbd24b` | `886c6d7` |
| --- | --- | --- |
| Failed requests | 93% of PUTs in seconds 8 to 14 | none |
| PUT p99 below 250 ms | never | from second 6 |

It may have a cost. At 40,000 PUT/s the earlier commit had 99.4% of PUTs within 250 ms over 10 s, and the
later one 98.8% over 60 s. One slow answer now delays a gateway's next batch to that store by about 216 ms.
The runs differ in length and were not alternated, so this is a suspicion.
[index-congestion.md](index-congestion.md) examines it in a model.

## Why 432 combined machines missed 80,000 full-size PUT/s

The same cluster met the objective at 80,000 PUT/s with a tenth of the bytes, so the index, control and the
per-request costs are not the limit. A data machine's tunnel thread was 58% busy at 40,000 PUT/s (one machine
sampled), against 51% at 1.65 times the rate per machine on the 72-machine cluster. Stripes are smaller at
93 PUT/s per gateway, and a machine talks to 431 others, so fewer packets share a wake-up.

Not tried: forwarding bodies to fewer same-site writers, which fills stripes but sends each byte through two
more tunnels; and tuning the latency threshold of the congestion control.

## The site outage

On 36 machines at 3,250 PUT/s, half of the rate at which they missed the objective, PUT p99 was 200 to 275 ms
from 5 s after the cut. On 432 machines at their limit, it stayed near 2 s. The two remaining sites need
twice the capacity of the healthy cluster's limit, so the target of 40,000 PUT/s through an outage is
equivalent to the target of 80,000 healthy.

The 36-machine run also showed a second stall when a paused index machine resumed: the balancer returned
ranges to it before it had caught up. The large run, with that fixed, has no second stall.

## Separate gateways

I planned 1,000 two-core machines with the gateway and storage roles, and tried 36 of them first. They missed the objective at 55 PUT/s each.
A machine was 117% busy at that rate and 133% at 83 PUT/s, so most of the cost did not depend on the rate. A gateway closes about 16 stripes per second
however few photos they hold, and each is 36 messages, 36 answers, and 36 syncs of four disk requests each. The cost follows the number of gateways.

The roles were already separable, so this needed no code. Few large gateways fill the stripes. Small machines suit storage, because a stripe
may skip slow drives, while a request cannot skip its gateway.

| Layout, each with nine index machines | Cores without the index | Clients | Result |
| --- | --- | --- | --- |
| 36 x 2 cores, both roles | 72 | local | 2,000 PUT/s: 97.5% within 250 ms; 3,000: 88 and 94.5% |
| The same | 72 | remote | 1,500 met; 2,000: 98.6%; 3,000: 79% |
| 15 gateways x 4, 36 storage x 1 | 96 | local | 3,400 met in six of six runs, 4,000 in three of eight; storage saturates at 5,000 |
| 15 x 4 and 6 x 3, 36 x 1 and 36 x 2 | 186 | local | 6,000 met; 7,300: 98.7%; 8,500: 97.8% |
| 23 x 3, 27 x 1 and 48 x 2 | 192 | local | 6,500: 98.7%; 8,000: 94.4%, p99 664 ms |
| The same | 192 | remote | 6,500 met; 8,000: 94.4%, p99 348 ms |

The late PUTs always came from a few gateways on slow hosts: at 7,300 PUT/s, two of 21 had 89% of them. Three cores were worse than four at a lower rate
per machine, so the large cluster has 213 gateways of four. A machine's first 30 s under load are also slow; I suspect the host's page faults, and did not confirm it.

On 1,000 machines this layout held the objective at 60,000 PUT/s, and reached 98.4% at 80,000. The earlier layout had 98.8% at 40,000 on about as many
cores. The comparison favors the new one, because its clients are local; with remote clients it met the objective at 40,000, and was not tried higher.
The code changed between them too.

## Hedging with several slow drives

A hedge asked exactly `k` other drives, and so waited for the slowest of 18. With one machine in ten slow, it wins 15% of the time, and with three more
sources 85%. GET p99 on 60 machines, in three alternating runs:

| PUT/s | `k` sources | `k + k/5` |
| --- | --- | --- |
| 3,400 | 73; 110; 116 | 69; 85; 87 |
| 4,000 | 99; 190; 231 | 211; 108; 122 |

The ranges overlap, so this is weak evidence. Hedges that win more often also turned out to feed an overload ([admission.md](admission.md)).

## Unexplained

The run on 1,000 machines kept only the end of each log.

- One gateway answered about a quarter of its GETs with 503 for 54 s, while it read objects of other gateways. Its PUTs, and its GETs of its own
  objects in the runs before and after, succeeded.
- After 150 drives were deleted, one of 142 gateways acknowledged almost no PUT for 12 s, and the gateway of the first case stalled for 5 s. Their GETs were fast.

The second has a likely cause, which `6203445` removes. An allocation returns only once the gateway has the matching map. Heartbeats had used up the leader's
budget for large map updates, so the gateway fetched the map from peers, over new connections, and the test network delays first packets at that size. A node that has just allocated now has a budget of its own. In the
virtual-time fixture with 1,002 nodes, 150 failed drives and 30 allocating gateways, the slowest allocation went from 2,248 to 93 ms, and from 8,987 to 93 ms if new connections take 4 s (one run each).
A move to a group that was never contacted still stalls PUTs for the connection's delay plus up to 1.1 s.

The first was not reproduced. Reads survive first contacts of 2.5 s, and fail with 503 beyond the dial limit of 3 s, but only until the connection exists.
Tests excluded a failover livelock and a map that never refreshes. Slow reads that exhaust the download memory remain an untested explanation.

## Mistakes

Four attempts produced nothing, or the load of one client only, because clients or servers were not ready at
the common start time. With the collapse, they used the machine time that was meant for 1,000 machines.

On 1,000 machines I made that mistake once more, and lost a quarter of the cluster's time. The remaining runs went out as one schedule, with no
chance to look at a result and react, which is why the collapse in the outage was fixed only afterwards.
