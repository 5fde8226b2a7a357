# An ended retention was refused as locked

## Found

The model of Object Lock failed in seeds 710044, 710077 and 710125 of `TestSchedules`, on a `403 AccessDenied` 2.4 to 2.9 s after a retention's date, and once on real processes, 12.9 s after it.

## Cause

A retention ends when the cluster time has reached its date and the [measured time](bug-small-clock-steps-ended-retentions.md) has covered its period. The measured time is only a lower bound, and the gateway
reported "not proved to have ended" as "locked". One run of each seed with a trace of the leader did not fail, but showed how far that bound lags. The last two rows were found by reading.

| Source of the lag | Size | Lasts |
| --- | --- | --- |
| A new leader answers from its record, until the nodes have reported | 2.0 to 2.2 s after one failover, and 7.2 s after three in a row, because a short term writes no record | 0.1 to 1 s |
| Fewer than two sites have carried the time | The whole outage of control and the age of the record: 1.3 to 10.6 s | For ever |
| A retention begins after an outage, before the gateway has the new offset | The whole outage | For that retention |
| A leader that had paused for 2 s recorded a measured time of zero for 5.5 s | Up to 40 s, the age of the clock history, if all nodes stopped then | For ever |

The first row fits the three seeds, and the third fits the 12.9 s, but no failing run was traced. The model excused neither: it inferred outages from failed writes, which a failover of control does not cause,
and counted only the part of an outage after the retention's start.

## Options

| Option | Verdict |
| --- | --- |
| A wider allowance in the model | Rejected. A client sees nothing of control's quorum, so no bound follows from its requests, and the answer would stay wrong. |
| A leader that answers only once its time is final | Rejected. It covers only the first row. |
| Counting the wall clocks during an outage | Rejected. A start with clocks that are ahead would end every retention. |
| A new status of the range | Rejected. It changes a replicated result, and does not carry the remaining time. |
| The gateway reads the lock after a refusal | Chosen. A refusal now costs a commit and a read instead of two commits. |

`AccessDenied` now needs a legal hold or a date that the cluster time has not reached. Otherwise the gateway waits up to 2.25 s, or answers `SlowDown` with the remaining time.
A leader that has paused records the measured time from before the pause.

The model lost its allowance for outages, so it accepts no 403 more than its 2 s of clock error after the date. It does not bound how long `SlowDown` lasts, except that its final deletions must succeed.
`TestRetentionThatAnOutageExtendsIsRefusedWithItsRemainder` and the tests of steps and failovers bound that, and `TestRandomFaultsDelayARetentionOnlyByTheOutagesOfTwoSites` does for random faults (12 seeds passed). A test with a deletion every 100 ms during a failover detected the old code in only one of four runs, and was dropped.

## The other direction

Repeated starts with clocks that are slightly ahead, and a jump of the leader's monotonic clock by more than 2 s, already ended no retention. Four cases still did. Each now has a test and a mutation.

| Case | Early by | Fix |
| --- | --- | --- |
| A gateway has the map with a step, and its time from before it | Up to the age of the map's record, which has no bound if the gateway gets maps from other nodes while its heartbeats fail | The period counts from an upper bound of the measured time: the last heartbeat's value, its round trip, and the time since. |
| The leader's monotonic clock jumps by under 2 s, which is not detected | The jump | A margin of 2 s on every period. It also covers a gateway that has no upper bound yet, in its first seconds. |
| After a longer jump, no two sites send heartbeats for 5.5 s | The jump, under a minute | The time stays suspect until boot clocks have voted. |
| A leader loses time while most nodes are cut off from it, and its successor adopts their later value | The lost time, if the clocks are also ahead | A node's value counts only up to its cluster time minus the recorded offset. |

A margin alone would have been simpler, but bounds neither the first case nor the last two. It had been rejected because clients delete right after the date; those requests now wait for it.
Each mutation that creates a version carries the offset, which is no longer zero in a cluster without steps, and costs four bytes.

## Results

With boto3 against nine processes, a deletion every 200 ms got `AccessDenied` until the date, and the first one after the date succeeded 2.0 s after it. DeleteObjects removed 50 of 50 versions at their date.
All nodes were then killed, and were ready again after 16.4 s. Two retentions that ran during the outage got `SlowDown` from their date on, with the right remainder, and ended 17.4 s after it. One that was set right after the start ended 2.0 s after its date.

## What remains

An outage extends retentions, and a date that is set while the cluster time is ahead arrives early. Undetected jumps of the monotonic clocks of successive leaders add up, and the margin covers one.
A gateway that has never received a measured time, and is cut off from the leader during a step, has only the margin.
