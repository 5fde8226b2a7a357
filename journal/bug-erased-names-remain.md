# Some erased names remain

## Found

Models that searched all files after an erasure. The manual lists these locations as not covered.

## State

The failed keys of a replication now leave its record also while its target is down (`TestOutageKeepsNoDeletedKeyInFailureList`). The bug is open for these locations, and no fix was built.

| Location | Why it remains |
| --- | --- |
| Range boundaries | A boundary must lie between two keys, so it shares a prefix with one. Removing it needs a merge of ranges, which does not exist. |
| The name of a deleted bucket | `undelete` finds the bucket by it. A fix would clear it after the quarantine, and purge the control stores in each erasure, with a new kind of report. The purge itself [now exists](bug-clear-secrets-stayed-in-control.md). |
| The key of the first dangling entry | It is the operator's only pointer to a lost object, and needs the same purge. |
| Logs | They go to standard error, and the cluster does not store them. |

## Test

`TestErasureLeavesNoNameInRangeBoundariesOrInControl` is expected to fail.
