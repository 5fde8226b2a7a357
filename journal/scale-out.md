# Scaling out

[scaling-0.3.0.md](scaling-0.3.0.md) has the method and the final figures. This entry has the path to them.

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

## The runs of release 0.2.0

[reference-cluster.md](reference-cluster.md) has the later ones.

### Method

Each machine is a virtual machine with one role and one virtual disk, which holds all of its drives. Processors
differ in speed by up to a factor of two. All traffic passes through a single-threaded user-space tunnel on each machine.
These are the mean busy cores at 80,000 PUT/s:

| Role | Machines | Cores each | Busy | tristore | Tunnel | Client | Withheld by the host: mean, maximum |
| --- | --- | --- | --- | --- | --- | --- | --- |
| gateway | 213 | 4 | 1.72 | 0.75 | 0.44 | 0.23 | 0.20, 1.74 |
| storage | 465 and 274 | 1 and 2 | 0.60 | 0.24 | 0.17 | | 0.05, 0.81 |
| index | 39 | 4 | 2.08 | 1.09 | 0.50 | | 0.14, 0.63 |
| control | 9 | 3 | 0.54 | 0.16 | 0.15 | | 0.05, 0.11 |

The tunnel and the kernel work outside tristore's threads are half of the busy time. `memory_limit` is 2 GiB. The
clients use the same cores as the servers, in one of two ways:

- **Local:** one client on each gateway's machine, over loopback. Nothing moves load away from a slow gateway, and a
  gateway reads only objects that it wrote. The bodies do not cross a tunnel on their way in.
- **Remote:** one client on each two-core storage machine, balanced over four gateways of its site.

```sh
tristore bench --endpoint GATEWAY_URLS --client-index I --client-count N --start-at TIME --timeout 5s \
    --rate 2000:3s,8000:3s,20000:6s,40000:10s,60000:12s,70000:10s,80000:62s --date-change 80s \
    --history I.history --output I.result
tristore check I.history
tristore bench report *.result --window 44-106 --svg timeline.svg
```

Every client's history was checked alone. None had a violation of P1 to P3; [the outage](#a-site-outage) has P4.

### The main job

Full-size photo mix, 18+18, with 0.54 reads, deletes and listings per PUT. Rows of 60 machines are the median and range
of three alternating runs; the others are one run. The runs of `18401c8` lacked that commit's changes to repair and sealing,
and one of the 108 machines, a gateway, did not start.

| Machines | Cores | Clients | Commit | PUT/s | Seconds | PUT p50 / p99 / p99.9, ms | Within 250 ms | GET p99, ms | Objective |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 60 | 132 | local | `v0.1.0` | 3,400 | 8 | 108 / 266 / 422 | 98.9% (98.8–99.2) | 150 | 1 of 3 |
| 60 | 132 | local | `v0.1.0` | 4,000 | 8 | 120 / 299 / 446 | 98.1% (97.6–98.6) | 199 | 0 of 3 |
| 60 | 132 | local | `18401c8` | 3,400 | 8 | 122 / 186 / 227 | 99.95% (99.7–100) | 85 | 3 of 3 |
| 60 | 132 | local | `18401c8` | 4,000 | 8 | 133 / 211 / 256 | 99.9% (89.7–99.9) | 122 | 2 of 3 |
| 102 | 222 | local | `18401c8` | 6,000 | 12 | 122 / 199 / 274 | 99.8% | 75 | met |
| 102 | 222 | local | `18401c8` | 7,300 | 12 | 128 / 274 / 680 | 98.7% | 128 | missed |
| 108 | 231 | remote | `18401c8` | 6,500 | 8 | 141 / 236 / 348 | 99.35% | 130 | met |
| 108 | 231 | remote | `18401c8` | 8,000 | 12 | 158 / 348 / 582 | 94.4% | 207 | missed |
| 1,000 | 2,048 | remote | `a7bddbf` | 40,000 | 10 | 137 / 215 / 365 | 99.6% | 133 | met |
| 1,000 | 2,048 | local | `a7bddbf` | 40,000 | 10 | 120 / 199 / 307 | 99.7% | 87 | met |
| 1,000 | 2,048 | local | `a7bddbf` | 60,000 | 12 | 137 / 244 / 1,491 | 99.1% | 105 | met |
| 1,000 | 2,048 | local | `a7bddbf` | 70,000 | 10 | 141 / 244 / 1,294 | 98.96% | 99 | missed |
| 1,000 | 2,048 | local | `a7bddbf` | **80,000** | **62** | 145 / 252 / 397 | **98.4%** | 120 | missed |

![Timeline of the ramp](images/peak.svg)

**The target of 80,000 PUT/s within the objective is narrowly missed.** The cluster acknowledged 79,600 PUT/s, or
12.7 GB/s, on one prefix, and the date change is not visible. One gateway, whose host withheld 1.7 of its 4 cores,
had every failed request, and missed all of its PUTs, 0.47% of the total. The other 212 had 98.9% within 250 ms, and nine of them had 38% of their late PUTs.
That gateway's backlog outgrew the client's timeout; [admission by delay](../docs/flow-control.md) was added for it, and has run on 57 machines only.

The highest rate within the objective, per core, is 30 PUT/s on 60 machines, 27 on 102 and 29 on 1,000, which meets the target of at most 20% less.

With objects at a tenth of their size, 471 machines with 1,884 cores met the objective at 80,000 PUT/s for 28 s: 99.7% within
250 ms, and GET p99 122 ms (commit `886c6d7`, clients on further machines).

### Faults at peak

1,000 machines, commit `a7bddbf`, remote clients, 40,000 PUT/s.

![Timeline of the faults](images/faults-at-peak.svg)

| Seconds | Event | Within 250 ms | GET p99, ms | Highest PUT p99 of a second, ms | Objective |
| --- | --- | --- | --- | --- | --- |
| 4–14 | None | 99.6% | 133 | | met |
| 14–24 | A gateway, an index machine and a storage machine are killed | 99.6% | 112 | 520 | met |
| 24–34 | Three such machines are paused for 5 s | 97.6% | 299 | 1,491 | **missed** |
| 34–48 | An index and a storage machine get 100 ms of delay and 20 IOPS | 99.3% | 126 | 471 | met |
| 4–54 | All of these | 99.1% | 137 | | met |

Of 3.1 million requests, 303 failed with a timeout or a closed connection. One gateway also answered about a quarter of its GETs with
`503 SlowDown` throughout, 921 in all; the cause is [not established](scale-out.md#unexplained).

#### A site outage

The same cluster, with local clients in two sites only. 150 drives of those sites are deleted, and the third is cut off 22 s later.

![Timeline of the outage](images/site-outage.svg)

**The target of 40,000 PUT/s within the objective is missed, and so was P4.** Each remaining machine writes as many bytes as at 80,000 PUT/s, and
also serves degraded reads and repair, which exceeds its capacity. In the 40 s after the cut, 67% of the offered PUTs were acknowledged, 10% were refused, and 23% of them and 3% of
the GETs exceeded the client's timeout of 5 s. During the outage, 130 of the 142 clients read all of their 2.3 million keys back correctly; the other 12 did not finish within 75 s.
Before the cut, two gateways stalled for 12 and 5 s; commit `6203445` removes the [likely cause](scale-out.md#unexplained).
The weakest object had a margin of one drive after the cut, and two at the end.

Those timeouts were a congestion collapse, which commit `c8f9abe` [fixes](admission.md). It was measured on 57 machines with 111 cores and 468 drives, of which 8 are deleted 3 s
before the third site is paused. Without faults they meet the objective at 2,800 PUT/s. Rates and latencies are from 10 s after the pause; timeouts count from the pause.

| Commit | Offered PUT/s | Acknowledged PUT/s | PUT p99, ms | Within 250 ms | Timeouts |
| --- | --- | --- | --- | --- | --- |
| `a7bddbf`, three runs | 2,800 | 1; 249; 2,805 | none; 4,915; 3,113 | 0; 0; 14% | 39,043; 29,381; 0 |
| `c8f9abe`, three runs | 2,800 | 2,716; 2,816; 2,311 | 1,393; 532; 2,458 | 1; 53; 0% | 0; 0; 126 |
| `c8f9abe` | 1,600 | 1,601 | 182 | 100% | 0 |

At 1,600 PUT/s the objective and P4 hold, and all 70,000 keys were read back during the outage. An overloaded cluster now refuses the excess, but a few PUTs can still take over 5 s.
