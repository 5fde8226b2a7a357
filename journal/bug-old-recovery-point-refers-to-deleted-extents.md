# A recovery point older than the quarantine refers to deleted extents

## Found

By a model that reviewed the documented limits.

## Symptom

The log accepted no writes for longer than `quarantine_period`, and then all metadata was lost. An object deleted in that time returned, and reading it failed. The recovery reported no gap.

## Cause

The collector deletes extents without waiting for the log, and a recovery does not check its rows against the shard files.

## Fix

While a heartbeat reports a recovery point older than 10 s, control extends every quarantine to that age. That also protects objects that were only repacked.
It does not while a drive is full: the log may then need the space, and deletions must continue. Nor does it know the lag of a node that it does not hear.

For those cases, `recover` lists the shard files, audits the index against them, prints every key whose data is gone, and exits with 2. The extent table alone
does not suffice, because its recovered rows can precede the deletion too. Nor do the drives of the group: after an accepted loss from copies that
predate a drain, the only files are on other drives. Such objects are unreadable until the sweep of those drives has copied the files back, and are not listed.

## Test

`TestQuarantineLastsUntilTheLogHasTheDeletion` and `TestRecoveryFromBeforeTheQuarantineLeavesNoUnreportedDanglingEntry`. The second now fills the drives,
because the extent would otherwise stay, and also requires the exact list. `TestAcceptedLossFromBeforeADrainKeepsTheMovedFiles` covers the drain. `TestFullClusterKeepsTheExtentsOfItsRecoveryPoint` is marked as expected to fail.

## Cost

A late log delays the freeing of space and erasures. After the cluster serves again, `recover` lists all shard files and scans the index before it returns.
