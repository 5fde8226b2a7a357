# Admission under overload

**Superseded:** one [limiter for every resource](flow-control.md) has replaced this backlog limit.

## Problem

A gateway refused uploads only when its buffer memory was full. That bounds bytes and not time. On 1,000 machines, a gateway on a starved host
fell behind at 70,000 PUT/s and acknowledged no PUT for a minute: 128 MiB of small records took longer to drain than the client's 5 s timeout, so every write was for a client that had left.
In a site outage, 122 of 142 gateways had such timeouts, which violates P4.

The one-machine benchmark had shown latencies of 4 to 10 s under overload, and I had filed that as a slow case. It had missed the collapse for two
reasons: it counted bytes written and not answers received, and it sent no GETs.

## Method

`tristore dev --site-rtt 20ms` on tmpfs, the main job with `--timeout 5s`, two steps of 6 s, one run per row.

- **Link:** `--node-bandwidth 60MB --memory-limit 2GiB`, and 400 PUT/s to one gateway.
- **Drives:** every drive at 20 MB/s, and 4,000 PUT/s.

Cells are acknowledged small PUT/s in the second step, its PUT p99 in seconds, and the timeouts of both steps. Each row adds to the one before.

| Change | Link | Drives |
| --- | --- | --- |
| None | 0, none, 3,914 | 0, none, 15,238 |
| Backlog limit from a standing delay | 196, 2.1, 0 | 15, 4.1, 6,634 |
| No hedging while all drives are slow | 210, 2.1, 1 | 694, 3.6, 1,745 |
| Detection in 0.5 s, not 1 s | 147, 3.8, 0 | 1,087, 2.7, 462 |
| The rate averaged over four periods | 225, 2.1, 0 | 718, 2.1, 61 |
| Queued records fail after 1.5 s; outliers are hedged | 239, 2.1, 0 | 847, 2.0, 33 |

## The backlog limit

The signal is CoDel's: the minimum delay over a period. A burst or a failover has fast stripes before and after it, and a standing queue has none.
The limit is the bytes that the writer acknowledges in a second. Options that I rejected by reasoning, without building them:

- **Refuse while the delay is high.** The delay is known only when a record leaves, so the queue would run empty before admission resumed.
- **A smaller memory limit.** No size suits both a gateway at 500 MB/s and one at 5 MB/s.
- **The same limit for large uploads.** A client that sends ten parts at a time to slow drives is not an overload, and would exhaust its retries.

Large stripes share connections and drives with small ones. With 32 MiB of them in flight against 16, small records got a third of the bandwidth for
60% of the bytes. Their window is now 8 MiB in an overload.

## The second collapse

With the limit, the drives still collapsed. The counters showed why: 2,200 MB/s of shard reads for 200 MB/s of GETs, and 46 MB/s of writes. Only hedges that lost used up
the hedge budget, and when every drive is slow, many win. A read without budget also hedged after 1 s, and again each second. Hedging now depends on
the average latency of the site: it helps against an exception, and there is none.

My first version hedged such reads only after 4 s. On separate machines one saturated machine then set GET p99 to 4.3 s. Hedging at eight times
the average brought that to 0.5 to 2.4 s.

## The backlog of a stall

A site's failure stalls writes for about 2 s. If the remaining sites have no headroom, the uploads that were admitted meanwhile still time out: 2,585, 290 and 322 requests in three
runs on 57 machines. Failing queued records took that, together with the hedging change, to 0, 0 and 126. `docs/scaling.md` has those runs.

The test of this case failed in 3 of 218 runs, with a latency of 4.3 s for a limit of 4 s. The first delay after the stall, 3 s, was averaged with up to six
short ones from before it. At some phases of the stall the mean was below the target, and the detection waited for one more stripe. A sweep of the
phase showed that this costs 0.52 s (3.69 s against 3.17 s), and that a late first acknowledgment costs 0.55 s. That the failures had both is inferred.

| Remedy | Result |
| --- | --- |
| Discard the delays from before the stall | The estimate then rises in the second interval, because the stall lowers the throughput. Backlogs that were draining got refusals. |
| Start the period at the stall's end, and measure the decrease from the second interval | 5 of 300 runs took 4.03 s. With stripes of 8 MB the estimate varies by 15%, which counted as a decrease. |
| **Also require a decrease by a third after a stall** | 3,041 of 3,042 runs took at most 3.75 s. In the other, the overload was detected in time, but the next stripes took 0.9 s, for 4.31 s. Its cause is unknown. |

Records in a stripe that was sent cannot be withdrawn, and 16 MiB of them may be in flight. That is my guess for the remaining timeouts. An adaptive window for small
stripes was not tried. GETs are refused only by their memory limit.
