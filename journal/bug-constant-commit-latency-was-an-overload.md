# A constant commit latency was taken for an overload

## Found

By a run of real processes with 350 ms between sites. The API tests had met it on [starved machines](bug-api-tests-failed-on-a-starved-machine.md), and had been given retries.

## Symptom

At 120 PUT/s, 3% of one range's capacity, 949 of 1,189 PUTs got `range_overloaded` from 25 s to 35 s. Admitted PUTs took 1,065 ms throughout.

## Cause

The limiter counted all commit latency beyond 250 ms as queue delay. Refusals cannot lower a round trip, so the rate decayed toward its minimum.

A second bug appeared when I built the first test of a real queue. An attempt that timed out was not measured at all. Once the queue exceeded the
timeout of 975 ms, the limiter saw nothing: at twice the capacity it refused no PUT, and commits took up to 30 s.

## Options

One observation cannot tell the two apart: at a rate r and a latency L, a pipeline and a queue both hold r × L mutations.

| Option | Verdict |
| --- | --- |
| Subtract the minimum latency of a sliding window | Not built. The limiter maintains a queue of 40 ms, which would join the minimum in every window, without bound. |
| Subtract the round trip of Raft's heartbeats | Not built. It misses a slow drive and a busy processor. |
| Count only the growth of the latency | Not built. The limiter would then hold the queue at the length that it had at the onset. |
| **Subtract a latency that has stayed within 40 ms for four windows, unless the limiter maintains it** | Steps to 350 and 550 ms at 1,500 PUT/s: no refusal, against 334 and 5,460. A latency that changes every second between 350 and 650 ms, at 100 PUT/s: 530 of 6,000 refused, against 4,571. |
| **Also report at most 1 ms for each mutation in the store** | The changing latency: no refusal. A backlog below 330 mutations begins no overload. By itself it would cap a range at about 830 PUT/s at 350 ms (calculated). |
| **Also count attempts that time out** | See below. |

A step must be learned before it begins an overload, so commit latency now always has the period of 3 s.

The real queue, in virtual time: the followers' links carry 1,130 PUT/s. Single runs, from 15 s to 30 s; the links are then freed. Cells give the PUT/s that were admitted and their mean latency.

| Round trip, offered PUT/s | Before | With the constant part | Also with timeouts |
| --- | --- | --- | --- |
| 20 ms, 1,160 | 1,132, 0.3 s | 1,131, 0.3 s | 1,118, 0.4 s |
| 20 ms, 1,500 | 668, 7.9 s | 709, 7.9 s | 1,114, 0.3 s |
| 20 ms, 2,300 | 2,301, 7.6 s | 2,301, 7.7 s | 6, 7.5 s |
| 350 ms, 1,160 | 123, 0.6 s | 1,115, 0.8 s | 1,128, 0.8 s |
| 350 ms, 1,500 | 141, 0.6 s | 486, 6.1 s | 749, 1.3 s |
| 350 ms, 2,300 | 185, 0.6 s | 1,076, 2.8 s | 796, 2.2 s |

## What failed

- Timeouts double with each attempt, so a new mutation's 975 ms after an old one's 1,950 ms looked like a shrinking queue, and postponed the onset in 1 of 5 runs. The delay is now capped at 600 ms, beyond which the rate no longer depends on it.
- With windows of 500 ms, as in the tables, a step was learned after 2.4 of the 3 s. Gateways that were still connecting then refused 60 PUTs in 2 of 32 runs. Windows have 400 ms now.
- At twice the capacity, the followers' full links caused an election in 2 of 44 runs, after which no attempt was answered, and none refused. The test of timeouts therefore replaces the leader's handler.
- A model with a slow write-ahead log hung, because virtual time does not advance while a goroutine waits for a mutex.
- A model that also limited the leader's link collapsed at about 15% above its capacity, before and after the first two changes. The requests then wait outside the store, which measures nothing.

## What remained

At 105% of the capacity and 20 ms, `TestGrowingCommitLatencyIsRefused` failed 1 of 507 runs with 46 PUT/s and latencies of minutes, and once in CI with 6 PUT/s.
On an earlier commit, 1 of 518 runs had a mean latency of 705 ms against the limit of 700. The cause was a hand-off to a follower with a full link.
[Overloads of the Raft path](raft-overload.md) has that fix, and those of the slow recovery and of the leader's own link.

A queue that grows by less than 40 ms in 1.2 s is taken for constant latency until its attempts time out. A constant latency of a second or more makes
every first attempt time out, and limits a store to about 300 mutations in progress.

## Test

`internal/index/commit_latency_test.go`. On real processes, all 3,610 PUTs from 5 s to 35 s succeed. The API tests repeat no request any more.
