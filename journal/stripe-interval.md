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

## Not built

- **Forwarding bodies to few writers.** At 45 ms, three gateways in place of twelve save 35% of the processor time, and only they have room for the short interval. A load balancer gets that by using fewer
  gateways, without a further hop for each byte and without a writer whose pause stalls other gateways.
- **Committing while the stripe is written** would save a round trip. Readers and listings would then meet rows whose data may never arrive, and wait for a dead gateway's seal.
