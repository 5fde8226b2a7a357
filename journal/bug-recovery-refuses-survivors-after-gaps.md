# A recovery refuses correct survivors after gaps in the log

**This bug is open.** The refusal changes nothing, and the operator can complete the recovery.

## Found

Seed 740121 of `TestSchedules` has change buffers of 16 KiB, so the log of control has several gaps. It then loses seven of control's nine voters. In about a quarter of its runs, `recover` refused with `ErrForkedSurvivor`, although the cluster never had a second history.

Seed 740264 has the same buffers, and no survivor. `recover` listed ten histories of control, of which the last two had no readable checkpoint. The newest that could be selected ended 4.3 s before the loss.
That looks like the same kind of refusal, but it did not recur in four runs, so neither its cause nor the remedy was checked.

## Cause

The two survivors agree with each other, and their state is not in the log. `isSurvivorOnPath` accepts such a state only if every run of its incarnation is on the selected path. The path crosses a gap only if the log shows one history before it,
and in both traced runs it ended at a gap, so that older runs of the same writer remained outside it. Why it did not cross that gap was not traced.

The first guess was a race with the survivors' last write of the log. Three repetitions at intervals of 5 s were refused too, in each of three runs.

## Options

| Option | Result |
| --- | --- |
| Ignore the runs that end before the start of the path | Not built. It weakens the detection of forks, and needs the model of the chains first. |
| Move the survivors' directories away, as the manual advised | It discards the survivors' rows, and with them the writes in a gap after the last checkpoint and those after the log. |
| **Add `--trust-single-survivor` if no directory was restored** | The manual now says this. In the three runs that took this path, the schedule passed every later check. |

## Test

`TestRecoveryAcceptsSurvivorsAfterGapsInTheLog` is marked as an expected failure, and needs `-long`.
