# An overloaded leader reopened its burst window

## Symptom

`TestExcessCommandsAreRefusedAndLeaveNoBacklog` failed in about 1 of 100 runs: one second after the load had ended, a write took 0.5 to 1.2 s.

## Cause

It was no fault of the test. The [proposal window](raft-overload.md) is four times as large while the group keeps up, which meant that its oldest proposal is not late.
That limit is twice the latency of the other stores, and the queues of saturated links raise this latency too. So in a steady overload, the oldest proposal was sometimes
not late for an instant, and one dispatch put over two seconds of commands into the log. This happened in 41 of 60 runs. The test noticed only a burst in its last second.

## Options

| Option | Verdict |
| --- | --- |
| Remember a late proposal for a period | Not built. It rests on the same raised latency. |
| Compare with the lowest latency ever seen | Not built. A site that is farther away after a change of the route would end all bursts. |
| **No burst for 800 ms after a command has exceeded `MaxProposalWait`** | A refusal shows directly that the group does not keep up. |

| 60 runs in virtual time, links for 100 commands a second | Largest backlog after the first second | Commands committed |
| --- | --- | --- |
| Before | 61 to 73 in 19 runs, 221 to 256 in 41 | 517 to 635 |
| After | 61 to 81 | 528 to 557 |

The test now also bounds the backlog during the load, so it fails in most runs without the change.
