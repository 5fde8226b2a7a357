# The quarantine could end while `undelete` ran

## Found

By the model that measured [recoveries at scale](recovery-at-scale.md). The manual only advised raising `quarantine_period` first.

## Symptom

`undelete` checked `--time` once, at its start. It restores some thousands of objects per second, so a large deletion takes hours, and the collector meanwhile deleted the extents whose quarantine ended.
Those objects failed, and no repetition could restore them.

## Cause

Nothing told the collector that the command was running.

## Fix

The command puts a hold with its `--time` into the header of control, renews it every 15 s, and removes it at its end. Control lengthens the period that it reports to collectors so that it reaches back to each hold.
That covers the data, the log and the checkpoints alike. The command checks `--time` again after the hold is committed: a collector that read the period earlier can only delete what was quarantined before that time.

| Option | Verdict |
| --- | --- |
| Suspend all deletions, as a recovery does | Rejected on paper. The copies need space, and a killed command would need a release. |
| Raise `quarantine_period`, and lower it afterwards | Rejected on paper. Other periods depend on it, and a killed command would leave it raised. |
| Keep the hold in the memory of control's leader | Rejected on paper. An election would lose it. |
| A hold in the header, with a lease of two minutes | Chosen. |

## Test

`TestUndeleteHoldsTheQuarantineWhileItRuns`, `TestHoldOfAKilledUndeleteExpires`.

## Cost

One change of the map every 15 s while the command runs. What was deleted since `--time` is freed, and erased, only after the command ends, or two minutes after it is killed.
A command that cannot reach control for those two minutes loses its hold, and says so. The field needs cluster version 7.
