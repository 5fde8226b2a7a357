# A recovery refused correct survivors after gaps in the log

## Found

By a model that ran the simulation. Seed 740121 of `TestSchedules` has change buffers of 16 KiB, so the log of control has dozens of gaps. It then loses seven of control's nine voters.

## Symptom

In about a quarter of its runs, `recover` refused with `ErrForkedSurvivor`, although the cluster never had a second history. Seed 740264 once listed ten histories of control.
The remedy, `--trust-single-survivor`, turns off the check for real forks.

## Cause

The first guess, a race with the survivors' last write of the log, was wrong: three repetitions were refused too. The second, a checkpoint whose start precedes its marker, is possible, but was not what happened.

A dump of the runs showed the same thing in both of eight runs that failed. The path crosses a gap only if the state before it is not dated after the state behind it.
A leader whose buffer has just overflowed writes a link without a time, because a time would mark the end of the gap. If the buffer overflows again, that link is a tree of its own, whose only time is the leader's election.
Every earlier state of that leader is then dated later, and counts as a second history.

## Fix

| Attempt | Result in the model of the chains, extended by such links and checkpoints |
| --- | --- |
| None | Seed 0 has a false fork. |
| Two states of one leadership need no times | Seed 41: a state to which voters were rolled back still had its first leader, so the rollback was missed. |
| The same for each run of a state | Seed 43: the undated state also sorted before its predecessor, so the choice of the running leader gave an older state without a warning. |
| Raise the times of a run to those of its leader's earlier runs | Seed 591: a later leader logs changes that precede the undated state. |
| The same, and each change set and manifest has the time of its write | 5,000 logs pass. |

That time only bounds the end of a history, so it marks no gap as ended. It does not count for a survivor, which writes long after its history has ended.

Seed 740121, ended after its first recovery, was refused in 2 of 8 runs before the fix, and in 0 of 9 after it, in which every run of the log was on the path. Seed 740264 was not run again.

## Test

`TestOverflowsOfOneLeaderCauseNoFork`, `TestGeneratedLogsWithOverflowsRecoverOneHistory`, and with `-long`, `TestRecoveryAcceptsSurvivorsAfterGapsInTheLog`.

## Cost

About 10 bytes for each change set and manifest, from cluster version 7. A log from before that version can still have the false fork of seed 591, which needs a change of leader between two overflows.
