# The index behind 200 gateways

## Problem

At 80,000 PUT/s, a stripe's 30 commits go to 36 leaders, and nearly every read is a message of its own. Several rules had been tuned with three leaders,
and [quorum reads](quorum-reads.md) were off above 48 gateways. Release 0.2.0 missed the objective at that rate by 2 ms.

## Method

The [capacity model](index-congestion.md#the-model) with one of four cells: 201 gateways, each with a burst of commits every 75 ms, and 0.5 reads per PUT. The load rises every 2 s
to 2,000, 5,000, 10,000, 15,000 and 20,000 PUT/s, from one range. A store receives at most 6,000 packets a second. Each row is one run, and includes those above it.

| Change | Gateways' packets per PUT | Commit p50 / p99, ms | Read p50 / p99 | Commits over 150 ms in the worst step |
| --- | --- | --- | --- | --- |
| None | 1.99 | 60 / 129 | 48 / 114 | 38% |
| Quorum reads on all stores | 1.55 | 58 / 92 | 31 / 55 | 0.5% |
| Commits always wait for their burst | 1.34 | 58 / 67 | 31 / 55 | 0.5% |
| **The sync ends before the round** | 1.30 | 48 / 64 | 31 / 55 | 0.5% |
| Not kept: followers' reads count as load | 1.28 | 48 / 85 | 31 / 55 | 0.3% |

The first three columns are from 2 s after the last step. With 30 gateways and up to 11,000 PUT/s, the model keeps three leaders, and commits of 44 ms.

## Reads

A leader's read had a separate peek, and a second one for a recent object. A quorum read shares a packet with its peek. The limit of 48 gateways existed only because
one store served its whole site. A range's reads now go to the store that has the same index in its site as the leader has in its own. The limit is
3,000 reads a second for each store. A stall of 200 ms in one store then delayed 0.4% of the reads beyond 150 ms.

`TestColdStepFromManyGateways` had been the reason for the limit. It recovers after 1.7, 1.6 and 1.6 s, against 1.6 s before.

A leader sees only the reads of its own site. I expected cells to choose too few leaders, and tripled those reads in its load (commit `98879e2`). But a split
estimates the messages from the writes, and the busiest store received no fewer: 4,490 a second against 4,300.

Each read also scanned the unapplied log, up to 1 MiB. A poll now scans it once for the union of its reads. With 50 commands and 100 reads that is 150 comparisons in place of 5,000.

## Commits

1. **Bursts.** A queue waited 0.5 ms for further commits only if its last batch had several. With many leaders it rarely has, so a stripe's second commit to a leader took
   its own message, 8 ms later. Queues with a latency of 20 ms or more now always wait.
2. **The sync.** A store that leads holds its log writes and its envelopes for [its own round](raft-batching.md#changes). Both left at the same instant, so an acknowledgment waited
   for a second round. The sync now starts so that it ends just before the round. With nine leaders in virtual time, a proposal takes 30 ms in place of 42, with one sync per round as before.
3. **MD5.** The [batch of digests](md5.md#sixteen-streams-after-the-stripe-adopted) began with the stripe's acknowledgment, and its larger records missed the burst. It now runs while the drives sync.
   In one pair of clusters side by side, that took index commands from 0.15 to 0.12 per PUT, and the mean commit from 56.7 to 54.8 ms. Without distance between sites, 64 clients were slower
   in three of three runs, by 2 to 14%, so stripes that take less than 10 ms keep the earlier order. They then had 3,327 to 3,768 PUT/s, against 3,075 to 3,919.

## Real processes

`test/cost -gateways-per-site 17 -index-nodes-per-site 3 -nodes-per-site 4 -drives-per-node 1 -rate 120 -size-scale 0.01` on tmpfs nearly saturates 12 cores. Three alternating runs:

| | GET p50, ms | GET p99 | Mean commit | PUT p99 | Commands per PUT | Index CPU, µs per PUT |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 57, 56, 53 | 114, 110, 77 | 61.5, 60.9, 54.9 | 211, 211, 186 | 0.72 | 514, 511, 503 |
| All changes | 37, 37, 38 | 79, 77, 73 | 52.3, 51.4, 51.6 | 182, 178, 178 | 0.57 | 498, 487, 500 |

## What remains

The model's busiest store receives 4,300 packets a second at 20,000 PUT/s, so 80,000 need at least four cells. With 200 gateways, each has the rate at which those of the
[reference cluster](put-tail.md#what-limits-it) begin to miss the objective. Gateways and the slowest storage machines should therefore be the first limit. That is a prediction.

## The limit on quorum reads is deleted

A second model, in virtual time, has one cell at a tenth of the full size. The map has 156 gateways, 72 in each of two sites, and 15 of them run at their real rates, with a burst of commits every 35 ms.
The write limit, the target load and a capacity of 16,000 packets a second are divided by ten. It stands for 20,000 PUT/s, and costs about a second per virtual second; without the division, 30 s did not end in 5 minutes.

Each gateway estimated a store's read rate from about 20 of its own reads, and also counted those that it refused. A read above the limit went to a remote leader, with up to two peeks, so the limit added packets.
A third of the stores are starved, and another third after 8 s. Each row is one run, and includes those above it. Times are in ms.

| Change | Gateways' packets per PUT | Read mean / p99 | Commit mean / p99 | Commits over 150 | Hedges |
| --- | --- | --- | --- | --- | --- |
| None | 1.71 | 46 / 125 | 53 / 186 | 1.94% | 1,077 |
| **No limit** | 1.12 | 31 / 44 | 47 / 115 | 0.55% | 83 |
| No suppression of hand-offs | 1.15 | 31 / 44 | 45 / 109 | 0.34% | 105 |
| Hedges after twice the average, not 1.5 times | 1.13 | 32 / 48 | 46 / 110 | 0.39% | 86 |

With 30,000 reads and 2,000 PUTs a second, gateways sent a third of the packets, but the busiest store served 12,000 reads a second in place of 5,000. Only lateness now moves reads off a store.

**The backlog after a stall looked like an overload,** which suppresses a hand-off for 5 s. That is the probable reason why, in a run at half of that capacity, a starved store led for another 6 s.
`TestColdStepFromManyGateways` needs the suppression:

| During an overload | Cold step |
| --- | --- |
| No suppression | 4 s, and seven leaders of nine |
| Suppression from the second window on | 1.8 and 1.9 s, and eight leaders |
| It applies only to the latency | 1.8 s, and eight leaders |
| **That, and three times the jitter margin** | 1.5 and 1.6 s, and nine leaders |

Single runs of the final code:

| Case | Result |
| --- | --- |
| Four cells at a 24th of 40,000 PUT/s, from one range, with a site down and a third starved | Every cell led 19 to 31% of the writes from second 9 on. In the second of the date change, 1.0% of the commits took over 150 ms, and 2.8% of the reads over 100. |
| One cell at 10,000 PUT/s, with a third of stores and gateways starved, and a site down for 16 s | 4% of the commits took over 150 ms in the second of the failure, and 0.01% from 2 s later, the return included. |
| `TestManyGatewaysSpreadOverAllCells` | The date change missed nothing, with a p99 of 113 ms. |

`BenchmarkHotPrefix`, with real sockets on 14 cores and tmpfs, three times: the step to 40,000 PUT/s recovered after 0.3 s each time. The date change took 0.3, 0.2 and 0.4 s without pre-splitting.
With it nothing was missed, and p99 was 126, 105 and 97 ms, because gateways learn the new routes only then.
