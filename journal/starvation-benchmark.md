# The benchmark of starved machines

**Decision.** `test/measure starved` and `TestLatencyOfStarvedMachines` share one stall schedule and one report. Each site has 2 gateways, 3 index and
9 storage nodes. The busiest index leader is always among the first starved nodes.

**Problem.** At full size, the latency objective was missed because hosts withheld their processors. That needed a reproduction on one machine.

| Release 0.3.0, 60 s on tmpfs, one run each | Load average | In time | GET p99 | HEAD p99 | Commit's share of slow PUTs |
| --- | --- | --- | --- | --- | --- |
| Starved nodes chosen by the seed | 14 | 99.54% | 103 ms | 45 ms | 18% |
| The busiest leader first | 60 | 96.88% | 133 ms | 109 ms | 55% |

Two rotations reach only two thirds of the nodes, and the HEAD latency of the first row indicates that they missed the busy leaders. The load of the
machine differed too, so the rows do not isolate the change.

In virtual time, the simulated drives dominate the memory. Objects there are mostly zeros. Sharing pages of zeros failed, because every block has a
checksum trailer: 10 s of load took 4.2 GB. Omitting the leading zeros of each page gives 2.0 GB. That run took 12 CPU seconds with `GOMAXPROCS=1`,
and the former 25 with 4 processors.
