# GOMAXPROCS follows the load

## Problem

A PUT of the main job cost 178 system calls and 69 context switches on a development cluster of 42 processes at 600 PUT/s. Of the calls, 98 were
`futex`, `epoll_pwait` and `nanosleep`. The Go scheduler and its monitor thread had 23% of the profile, and no single hand-off had more than 1%:
they were spread over appends, reads, Raft's event loop, the apply workers, Pebble's log writer and every RPC handler.

The cause is one rule of the runtime. A goroutine that becomes runnable wakes another thread if any processor is idle. In a node the
goroutine that did so nearly always waits next, so the woken thread finds nothing, or takes the work to a core with cold caches.

## Options

| Option | Result |
| --- | --- |
| Remove each hand-off | [Tried before](wake-ups.md#hand-offs-not-kept) for appends: 5% of storage. It needs a submission that never blocks, and leaves the index as it is. |
| `GOMAXPROCS=1` | 68 to 36 switches per PUT and 19% less CPU in one pair, but GET p99 rose from 89 to 215 ms. A gateway needs more than one core, and [starved nodes failed](fixed-cost.md#fewer-wake-ups). |
| **A count that follows the load** | Adopted. A node that uses less than 0.3 cores has one processor, and hands no request to another thread. |

The count is the used processor time divided by a target utilization. Three clusters ran side by side, each on 8 of 32 AMD EPYC processors, with
three gateways, 18+18, drives in memory and 20 ms between sites. The host withheld processors in some runs. Figures are per PUT.

| | Fixed at 4 | Target 0.3 | Target 0.55 |
| --- | --- | --- | --- |
| 1,200 PUT/s: µs | 3,992; 3,743; 4,286 | 3,666; 3,314; 4,039 | 3,556; 3,251; 3,820 |
| Context switches | 55; 56; 44 | 40; 40; 31 | 37; 37; 27 |
| PUT p99, ms | 182; 178; 207 | 174; 178; 207 | 182; 182; 223 |
| GET p99, ms | 69; 69; 79 | 71; 73; 85 | 67; 67; 99 |
| 2,400 PUT/s, the only run that was not overloaded: µs | 2,796 | 2,602 | 2,566 |
| PUT p99; GET p99, ms | 207; 105 | 195; 101 | 260; 158 |

In the overloaded runs the three had no consistent order in refusals or latency. The target is 0.3, because 0.55 lengthened the tail near the limit.

## Processor time is not enough

That first version would have capped an index node on a slow disk. A blocking read holds its processor until the monitor takes it away, after 200 to 400 µs,
and uses no processor time meanwhile. With one processor such reads are serial, and the process looks idle. The selector therefore also reads the runtime's scheduling
latencies, whose sum is the mean length of the run queue. A long queue gives the process all processors. The same signal covers a machine that does not run the threads.

Such a process then looks idle again, and would saturate once a second. So the wait before a decrease doubles each time one is undone, up to 64 s.

The runtime measures one wait in eight. One preempted thread made a single sample look saturated, so two consecutive samples are needed.
The connection storm of a starting cluster still raises most nodes for a few seconds, which a short benchmark includes.

## The cases that an earlier attempt lost

[An earlier scaling](processor-count.md) followed an average, lost 16% of the rate of small PUTs, and raised the p99 through one endpoint by two thirds. This one rises at the first sample,
and keeps 70% in reserve. Twelve nodes on 24 AMD EPYC processors, with drives in memory, in three alternating runs:

| | Fixed at 4 | Adaptive |
| --- | --- | --- |
| PUT/s of 4 KiB, with 1,024 in flight | 44,212; 55,445; 56,598 | 55,782; 57,289; 56,298 |
| The main job at 2,000 PUT/s through one endpoint: µs per PUT | 2,012; 2,027; 2,243 | 1,877; 1,871; 2,161 |
| PUT p99, ms | 103; 116; 108 | 105; 114; 112 |
| GET p99, ms | 53; 77; 71 | 65; 75; 75 |

The first fixed run was the machine's first, which probably explains its rate. A nearly idle gateway pays a little, because it hashes and encodes on one processor. In two pairs on four busy cores,
the median of three PUTs of 8 MiB per second rose from 60 and 54 ms to 62 and 59, and that of 160 KB went from 6.0 and 4.9 to 5.8 and 6.0.
