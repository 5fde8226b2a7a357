# A brief step of the clocks expired objects and ended quarantines

## Found

By a model that followed a lead from reading the code.

## Symptom

The clocks of two sites were 40 days ahead for 20 s. A noncurrent version expired, an upload was aborted, and a quarantined extent was deleted.

## Cause

The cluster time followed the median of the sites' wall clocks without a bound, and every age is measured in it.

## Fix

Each heartbeat says by how much the node's wall clock has stepped against its boot clock. Where the vote would move the cluster time by more than a minute,
the clocks vote without their steps. The exception is a correction: all three sites agree, and one of them has not stepped.

| Rejected, without a measurement | Why |
| --- | --- |
| The leader refuses large steps | One leader whose monotonic clock has jumped could not be corrected. |
| The monotonic clock as the reference | It stops while a machine is suspended, so a development cluster on a laptop would keep an old time. |
| A stored limit for deletions alone | Clocks that are behind would still write times that look old after their correction. |

A node that starts with a wrong clock sees no step. That needed [another fix](bug-start-with-wrong-clocks-expired-objects.md).

## Test

`TestLargeStepsOfWallClocksDoNotMoveClusterTime`, `TestRestartOfOneSiteConfirmsTheCorrectionOfAllClocks`.
The tests that move all clocks to simulate elapsed time now move the boot clocks too, so the leader gets the same votes as before.

## Cost

A cluster that started with every clock wrong follows their correction only after the restart of one site. The heartbeat has one more field.
