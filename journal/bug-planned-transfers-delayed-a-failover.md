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

## The fourth failover

After three real failovers or hand-offs in 5 s, a fourth failure still took about 1.1 s, for 10 to 30 s. A silence alone does not tell a dead leader from one behind a full link, but the time before it does.

| An early failover is allowed in a hold-down if | Result |
| --- | --- |
| No leader has reported a backlog | Not built. Under load, every new leader starts with one. |
| The leader's last rounds have not waited in a queue | A leader that stalls in turn still qualified, by adding up the ticks between its stalls: 24 of 50 runs of `TestElectionsThatDoNotHelpAreHeldDown` had a fifth leader. |
| **It has sent rounds in six ticks since any late envelope or overdue ping** | None of 150 runs had. |
| **Or its predecessor is still silent** | A saturated link empties once its store no longer leads. This covers leaders that die in quick succession. |

In virtual time, 800 failovers had a median of 211 ms and a p99 of 380. The slowest four were fourth failovers 200 ms after the third, and took 460 to 700 ms. Without any hold-down, 2 of 100 such runs took 630 and 650 ms,
so the cause was elsewhere: [split votes](bug-simultaneous-campaigns-split-the-votes.md). The links of `TestOverloadOfTheLeadersLinkEnds` carried 259 to 267 PUT/s, against 259 to 266 before.
A leader that fails within half a second of its first requests, after its predecessor has returned, is still replaced only after 1.1 s. Nothing before its silence distinguishes it from a leader whose link is saturated, which is what the hold-down is for. `TestFourthFailoverOfANewLeaderIsNotHeldDown` is expected to fail: 100 of 100 runs took 1.0 to 1.2 s.

## Test

`TestPlannedTransfersDoNotDelayAFailover` took 1,127 ms before. `TestHandOffsThatDoNotHelpAreHeldDown` checks that hand-offs still count, and `TestFourthFailoverInFiveSecondsIsNotHeldDown` has both exceptions.
