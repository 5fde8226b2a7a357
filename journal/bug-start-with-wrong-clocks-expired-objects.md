# A start with wrong clocks expired objects and ended quarantines

## Found

By the model that fixed [steps of running clocks](bug-clock-steps-expired-objects.md), as the remainder of that bug.

## Symptom

Two sites, or all, restarted with clocks 400 days ahead. Versions expired, uploads were aborted, and quarantined extents were deleted.
So did everything that was written with clocks that were behind, after their correction.

## Cause

A starting node has no earlier reading that would reveal a step, and every age was a difference of two cluster times.

## Fix

- The leader treats the offset with which a node arrives like a step. Two sites that restart with wrong clocks no longer move a running time.
- After a restart of all nodes, wrong clocks and a long outage look the same, and the time must follow them so that signatures work. The map's header
  therefore stores an elapsed time, which only the boot clocks of two sites advance, and each step of the cluster time against it. A step is stored before any node gets the new time.
  A period has passed for a stored time only if that is below every cluster time of the last period of elapsed time.

| Rejected, without a measurement | Why |
| --- | --- |
| Ages in an elapsed time that each row stores | It changes every format, and old rows lack it. |
| A limit that follows the time slowly | It misses clocks that were behind, and takes years to follow a real correction. |
| Suspending deletions until an operator confirms a step | Every power loss would need one. |

A rule with a date has no period, and [discounts the steps since it was put](bug-date-rule-followed-wrong-clocks.md).
Two sites that restart at once needed [a further fix](bug-two-restarted-sites-moved-the-time.md).

## Test

`TestRestartOfTwoSitesWithWrongClocksDoesNotMoveClusterTime`, `TestStartOfAllNodesWithWrongClocksEndsNoPeriodEarly`, `TestStepsEndNoPeriodEarlyAndDelayNoneForever`.

## Cost

An outage of control of more than two minutes delays the deadlines that span it by its length, and lifecycle rules until their next daily run.
A wrong running time is corrected only once all three sites agree, or by a restart of all control nodes. The header has at most 32 steps, and needs cluster version 5.
