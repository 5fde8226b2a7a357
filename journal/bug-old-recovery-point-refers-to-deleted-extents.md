# A recovery point older than the quarantine refers to deleted extents

## Found

By a model that reviewed the documented limits.

## Symptom

The log accepted no writes for longer than `quarantine_period`, and then all metadata was lost. An object deleted in that time returned, and reading it failed. The recovery reported no gap.

## Cause

The collector deletes extents without waiting for the log, and a recovery does not check its rows against the shard files.

## Fix

Open. A quarantine that waits for the log was rejected: a full cluster could then free no space.

## Test

`TestRecoveryFromBeforeTheQuarantineLeavesNoUnreportedDanglingEntry`, marked as expected to fail.

## Cost

None.
