# Small steps of the clocks ended a retention

## Found

By a test that restarted all nodes with clocks 90 s ahead. A version with 80 s of compliance retention could be deleted at once.

## Cause

A retention ended by the elapsed time of the clock history, which has two tolerances. A new leader of control counts up to two minutes since the last record as elapsed,
and a reader counts a step of under a minute as elapsed until it is recorded. Each new leader makes the previous error permanent, so the errors add up: with restarts, and also
with steps of 40 s of running clocks and a failover after each.

## Options

| Option | Verdict |
| --- | --- |
| Add the tolerance to every retention | Rejected on paper. It covers one step and not a series, and clients delete right after the date. |
| Record every step, however small | Rejected on paper. Each step delays every quarantine by two minutes, the history holds only 32, and any threshold leaves a series below it. |
| A second clock without a tolerance, which continues from control's record | Safe, but each failover would lose the election and up to 2 s. |
| The same, and the nodes carry it on their boot clocks between leaders | Chosen. A failover loses nothing, if most nodes of two sites keep running. |

The *measured time* is a lower bound at every point: the stored value, a value plus the boot clock since its arrival, or the median of such values. A leader fixes its origin before it publishes
the time, because a later jump forward would shorten the retentions that began in between. Its distance from the cluster time is recorded again whenever that changes by 250 ms.

The leader's own monotonic clock carries the time between heartbeats. After a gap of 2 s in its activity, which may be a jump, it publishes none until the nodes' boot clocks have corrected it.

## Cost

The time in which two sites are down no longer counts, even if it is under two minutes, and neither do up to 2 s before it. No node can tell that time from a step.
The model of the fault harnesses allowed a refusal until 2 s after the date. It now adds each interval of at least a second in which requests failed and no write succeeded, plus those 2 s. Its bound on an early end is unchanged.
A second reader confirmed that, and narrowed the late side. It had counted outages long after a retention's end, the part of an outage before its start, and status 501. A failure before the first write had counted from 1970.
The model still cannot tell the loss of two sites from a slow failover.

A heartbeat and its answer have 10 more bytes. Quarantines and lifecycle rules keep the elapsed time: the first have a second proof, and the second count days.

## Tests

`TestShortStepOfTheClusterTimeEndsNoRetention`, `TestRepeatedRestartsWithSmallStepsEndNoRetention`, and `TestSmallStepsAndFailoversNeitherEndNorExtendARetention`, in which the
retention ends within 300 ms of its true time after three steps and failovers.

## A retention that begins during a step

A random test made 12 steps in each of 12 runs, from an hour back to two days ahead, in one to three sites, with restarts, partitions, pauses and resets. No retention from before the steps ended early.
Of about 120 that began among them, one ended 0.57 s early. The cause was found by reading, and the run was not repeated exactly: a gateway can get the map with a step before its own time follows.
It then dated the retention from the history's record, and so omitted the age of that record. It now also adds its lag behind the record, up to two minutes.

## What remains

A date that a client sets while the cluster time is already ahead lasts from that time to the date, and so ends early by the error, unless the time is corrected first. That breaks no promise: no step shortens that retention, and the cluster has no other source of the date.
The time of the request's signature was rejected as one, because every client with a slow clock would be refused after its date. A jump of the leader's monotonic clock by under 2 s counts until the next heartbeats.
A step of less than twice the age of the record, about a second, can still shorten a retention that begins at that moment by that age.
[A later change](bug-ended-retention-was-refused-as-locked.md) closed the last two cases, and replaced the model's allowance for outages.
