# The stripe interval

## Problem

With a fixed interval of 45 ms, a PUT waits 22 ms for its stripe. The wait, the send and the sync took 50 ms, against a floor of 21, also on a cluster with idle processors.
A fixed 25 ms had [cost 13 to 24% of processor time](units-per-put.md) on the reference cluster, and "25 ms plus the queue delay" had backed off too late.

## Decision

The interval is five times the mean queue delay of stripes, or six times their mean time at a drive, between 20 and 45 ms. So 9 ms of queues in processors or links give the long interval, and so
does any hard disk. The delay is that of the slowest unit that a stripe waits for. It excludes the gateway's own encoding, which grows with the interval.

## Measurements

`scripts/benchmark-main-job` on an otherwise idle machine: 42 processes on 8 cores, drives in memory, 20 ms between sites, 4 or 5 s for each run. The variants alternated, and a cell has three runs.
The processor time is per operation; a PUT has 1.54 of them.

| Gateways; PUT/s | Interval | PUT p50, ms | PUT p99, ms | µs |
| --- | --- | --- | --- | --- |
| 3; 1,200 | 45 ms | 128; 101; 95 | 283; 158; 133 | 3,835; 2,667; 2,078 |
| | 20 ms | 87; 99; 85 | 141; 154; 114 | 3,413; 3,236; 3,010 |
| | **Adaptive** | 85; 91; 81 | 118; 137; 105 | 3,111; 3,032; 2,685 |
| 3; 3,200, which misses the objective | 45 ms | 795; 130; 128 | 1,786; 283; 256 | 2,206; 1,485; 1,476 |
| | 20 ms | 190; 133; 178 | 479; 315; 487 | 1,666; 1,542; 1,565 |
| | **Adaptive** | 248; 137; 128 | 680; 283; 266 | 1,819; 1,532; 1,511 |
| 3; 1,200, a later build | 45 ms | 95; 93; 99 | 133; 137; 133 | 2,235; 2,226; 2,320 |
| | **Adaptive** | 83; 83; 85 | 114; 112; 114 | 2,932; 2,831; 3,021 |
| 12; 1,200 | 45 ms | 211; 93; 93 | 713; 133; 133 | 4,426; 3,431; 3,459 |
| | **Adaptive** | 103; 95; 97 | 186; 145; 154 | 4,050; 3,818; 3,912 |

The first run on a new machine was slow both times, and it was always one with 45 ms.

`measure starved -duration 16s -rotation-interval 8s`, with a third of the index and storage processes starved:

| Interval | In time, % | PUT p50 | GET p99 | Mean wait, send and sync, ms | µs per PUT |
| --- | --- | --- | --- | --- | --- |
| 45 ms | 99.55; 99.77; 99.85 | 101; 97; 99 | 101; 95; 97 | 55; 52; 54 | 6,186; 6,073; 6,055 |
| **Adaptive** | 99.86; 99.92; 99.87 | 89; 95; 93 | 97; 97; 99 | 44; 49; 48 | 6,281; 7,162; 6,940 |

The commit had over four fifths of the time of the adaptive runs' slow PUTs.

- **The gain is 12 ms at the median and 21 at p99, for 30% more processor time while processors are free.** At saturation it costs 2 to 3%.
- **With twelve gateways it gains nothing, and costs 12%.** Their 8 cores were 90% busy. I expected the queue delay to restore 45 ms there, and it did so only in part. A larger factor was not tried.
- **What stands in the way is the cost of a stripe:** 36 messages, wake-ups and syncs. By the difference between the rows, one takes about 12 ms of processor time on lightly loaded processes, and 4 on busy ones.

## A shortest interval of 28 ms

The interval is now between 28 and 45 ms. With 20 ms the median was 7 ms below its target, and processor time far above its own. Three clusters ran side by side at 1,200 PUT/s, each on 8 of 32 AMD EPYC processors:

| | PUT p50 / p99, ms | µs per PUT |
| --- | --- | --- |
| 0.4.0 | 145 / 227; 137 / 219; 133 / 219 | 4,113; 3,885; 4,055 |
| 20 ms | 71 / 105; 71 / 103; 71 / 112 | 5,007; 4,826; 4,976 |
| **28 ms** | 77 / 118; 75 / 108; 75 / 128 | 4,679; 4,215; 4,551 |

That is 7 to 13% less processor time for 4 to 6 ms.

## A few slow machines

On 498 machines the paced send took 14 ms of a PUT at 80,000 PUT/s. `test/outage` reproduces it in virtual time, with a fifth of the storage machines at a twentieth of the bandwidth:
`-fault none -outage-seconds 10 -return-seconds 0 -gateways 1 -rate 513 -bandwidth-factor 4 -storage-nodes 36 -drives-per-node 4 -seek-time 1ms -slow-share 0.2 -slow-factor 0.05`. It had two causes.

1. **Pacing followed the interval, and that follows the slowest unit.** But pacing helps only against a queue in the gateway's own link, which delays most units. It is now also limited to eight times the queue delay of the median unit.
2. **A writer learned of slow machines only by writing to them,** and then moved to another random group. Gateways now name their slow nodes in heartbeats. A slot on a node that an eighth of them name adds half the mean load to a group's cost.
   The full weight of an impaired slot was not tried: it would send all writers to the few best groups.

The first two rows have a shortest interval of 20 ms, but the mean wait for a stripe was 19 to 23 ms in all three. A cell has one run for each seed, from 1 on.

| | Mean send, ms | Mean sync, ms | PUT p99, ms | GET p99, ms |
| --- | --- | --- | --- | --- |
| Before | 12; 14 | 45; 39 | 210; 198 | 190; 137 |
| The first change | 7; 7; 6; 6; 7; 7 | 42; 33; 38; 50; 46; 44 | 186; 157; 182; 194; 190; 202 | 121; 121; 165; 119; 145; 315 |
| Both, with 28 ms | 6; 8; 6; 7; 7; 8 | 31; 33; 34; 33; 39; 36 | 149; 169; 165; 153; 178; 178 | 97; 141; 97; 103; 133; 121 |

The second seed got worse with the second change. Where the gateway's link is the limit (`-gateways 1 -rate 400 -storage-factor 2`), the first change keeps the pacing: the send took 10.9 and 10.5 ms before, and 11.0 and 10.2 after.
Neither change has run on separate machines.

## Not built

- **Forwarding bodies to few writers.** At 45 ms, three gateways in place of twelve save 35% of the processor time, and only they have room for the short interval. A load balancer gets that by using fewer
  gateways, without a further hop for each byte and without a writer whose pause stalls other gateways.
- **Committing while the stripe is written** would save a round trip. Readers and listings would then meet rows whose data may never arrive, and wait for a dead gateway's seal.
