# Concurrent maintenance requests handed a vote back and forth

## Found

By a model that ran `maintenance` for three voters of one site at once, during an outage and with one spare.

## Symptom

| In 40 s | Changes of the cell | Approvals |
| --- | --- | --- |
| Virtual time, before | 25 | 0 |
| Real processes, before | 3 | 1 |
| Both, after | 1 | 1 |

Each change copies a whole index store, which has 0.9 TB at full size. No unsafe stop was approved.

## Cause

A target was no spare while it held a replica. Its approval comes later: after the new voter's verification, and at the request's next poll.
In between, another request saw an idle node, and assigned its own vote to it.

## Options

| Option | Verdict |
| --- | --- |
| Start the maintenance period with the hand-off | That period is the approval, which guards and scripts rely on. Rejected. |
| Mark the target as draining | Its slots would move too, and an interrupted command would leave the mark. Rejected. |
| Record the request in the node, for two minutes after its last pending step | Chosen. It expires unaided, and only progress depends on the clock. |

Control ignores the record, so the target still replaces a voter that fails.

## Test

`TestConcurrentMaintenanceRequestsHandOffEachVoteOnce`, `TestPlanStop`.
