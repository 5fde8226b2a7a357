# A recovery point older than the quarantine refers to deleted extents

## Found

By a model that reviewed the documented limits.

## Symptom

The log accepted no writes for longer than `quarantine_period`, and then all metadata was lost. An object deleted in that time returned, and reading it failed. The recovery reported no gap.

## Cause

The collector deletes extents without waiting for the log, and a recovery does not check its rows against the shard files.

## Fix

While a heartbeat reports a recovery point older than 10 s, control extends every quarantine to that age. That also protects objects that were only repacked.

The first attempt made an exception while a drive was full, because the log stopped at the reserve of clients, and a full cluster would never have freed space.
Every deletion in a full cluster was therefore unprotected. The log now continues in the reserve, below the limit of compaction, and so do the checkpoints that end a gap.
Other checkpoints still wait, because they could take the space that compaction needs.
That second attempt had no exception, and [a full cluster could never free space](bug-change-log-exhausted-the-reserve.md). The exception now applies only to an exhausted reserve, and from 0.5.0 such a deletion [leaves tombstones](extent-tombstones.md).

Control does not know the lag of a node that it does not hear, which [a later fix](bug-unheard-log-left-dangling-keys.md) covers. For that case, and for an accepted loss, `recover` lists the shard files, audits the index against them, prints every key whose data is gone, and exits with 2. The extent table alone
does not suffice, because its recovered rows can precede the deletion too. Nor do the drives of the group: after an accepted loss from copies that
predate a drain, the only files are on other drives. Such objects are unreadable until the sweep of those drives has copied the files back, and are not listed.

## Test

`TestQuarantineLastsUntilTheLogHasTheDeletion` and `TestRecoveryFromBeforeTheQuarantineLeavesNoUnreportedDanglingEntry`. The second removes the shard files itself,
because the extent would otherwise stay, and also requires the exact list. `TestAcceptedLossFromBeforeADrainKeepsTheMovedFiles` covers the drain. `TestFullClusterWithAReserveWaitsForItsLog` and `TestFullClusterArchivesDeletionsAndFreesTheirSpace` cover full drives. `TestRecoveryOfAFullClusterLeavesNoDanglingKey` exhausts the reserve.

## Cost

A late log delays the freeing of space and erasures. Drives of 0.3.0 refuse the log their reserve, so a full cluster frees no space during the upgrade until two sites have the new release. After the cluster serves again, `recover` lists all shard files and scans the index before it returns.
