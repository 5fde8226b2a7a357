# Planned transfers delayed a failover

## Found

By reading the [hold-down on elections](raft-overload.md) for ways in which a real failure could meet it.

## Symptom

After three leadership transfers in 5 s, a paused or isolated leader was replaced only at the timeout of its store. The first leader of a range counted too, so a split
and two transfers sufficed, and each further one prolonged the hold-down. A slow leader did not hand off meanwhile either.

The slowest DELETE after a pause of the leader, in ms, on real processes with 20 ms between sites and a busy machine:

| | After three transfers | Without a transfer |
| --- | --- | --- |
| Before | 1,221; 1,235; 1,271 | 377; 378; 267 |
| After | 298; 262; 319 | 265; 371; 265 |

## Cause and options

The hold-down counted every new leader. Only an early failover and a hand-off can be the sign of a saturated link.

| Option | Verdict |
| --- | --- |
| The transfer names its reason | Not built. It needs a new field, and a cluster version that the host does not know. |
| Count a leader whose predecessor is silent or slow now | Not built. A leader that was falsely suspected is often heard again before its successor. |
| **Count all but the first leader, and a transfer from a store that does not decline leaderships** | Raft marks the vote requests of a transfer, and a slow store announces itself before it hands off. |

## What remains

After three real failovers or hand-offs in 5 s, a fourth failure still takes about 1.1 s, for 10 to 30 s. Until its timeout, a follower cannot tell a dead leader
from one behind a full link. The hand-off of a graceful stop counts too.

## Test

`TestPlannedTransfersDoNotDelayAFailover` took 1,127 ms before. `TestHandOffsThatDoNotHelpAreHeldDown` checks that hand-offs still count.
