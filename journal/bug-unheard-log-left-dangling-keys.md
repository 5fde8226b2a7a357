# A late log that control did not hear left dangling keys

## Found

By the model that made [quarantines wait for the log](bug-old-recovery-point-refers-to-deleted-extents.md).

## Symptom

The index nodes reached every node but those of control, and their log stalled. The collector deleted the extent of a deleted object after `quarantine_period`, and a recovery would have restored its key without the data.

## Cause

Control extended the quarantines by the highest lag in its recent heartbeats, and no heartbeat counted as no lag. A new leader of control, and a range between two leaders, had the same effect.

## Fix

| Option | Verdict |
| --- | --- |
| Wait while control does not hear an index node | Rejected on paper. One dead machine would stop all deletions, and a site outage would for 30 days. |
| Followers report their lags too | Rejected on paper. It fails if control hears none of them, and a follower that is cut off from its leader reports a lag that does not exist. |
| Each read of the final proof returns the lag of its range | Rejected on paper. The proof does not read the keys whose names were erased, and the expiry of tombstones reads no key. |
| The collector asks the leaders of all ranges | Chosen. The purge of an index store already has that survey. |

A survey that covers all keys proves that the log has every change before some time, and that stays true. The node keeps that time, and ends a quarantine only if it began earlier.
It needs another survey only for a later quarantine, which is about once per `quarantine_period`. Tombstones expire only after a current survey.

A cluster that is out of space cannot wait. Control now says so in the deletion state, and the collector then writes tombstones if it lacks the evidence.

## Test

`TestQuarantineWaitsForALogThatControlDoesNotHear` finds the extent deleted without the fix. `TestQuarantineWaitsForEvidenceOfTheLog` and `TestFullClusterKeepsTombstonesWithoutEvidenceOfTheLog` cover a range without a leader, and a full cluster.

## Cost

While any range has no leader, a node deletes only the extents that were quarantined before its last complete survey. It then asks every index node once per `collection_interval`. The wait applies from cluster version 7.
