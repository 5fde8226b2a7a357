# The change log exhausted the reserve of a full cluster, which then freed no space

## Found

By a model that tested the fix that lets the log use the reserve.

## Symptom

Clients filled a cluster, and kept starting and aborting uploads. After every object was deleted, the space stayed in quarantine, and PUTs got `SlowDown`. Release 0.3.0 did not have this bug.

## Cause

Only checkpoints retire the log, and they wait in a full cluster. The log therefore grew until the reserve was exhausted. Quarantines then waited for the log, and the log for their space.

## Fix

Quarantines do not wait for a late log if no group accepts uploads and a drive has less space than compaction leaves.
That drive must be in a group with enough online drives for a write. Without this condition, an outage and one exhausted drive also ended the wait, as a model's test showed.
Such a cluster refuses PUTs, so what the log lacks are mostly deletions. Letting every checkpoint use the reserve was rejected: those of a large index need most of it.

## Test

`TestFullClusterWhoseLogHasExhaustedTheReserveFreesSpace`, `TestFullClusterWithAReserveWaitsForItsLog`, `TestOutageWithAnExhaustedDriveWaitsForItsLog`

## Cost

In that state, the recovery point refers to deleted extents, which therefore [leave tombstones](extent-tombstones.md). Compaction has no space until an extent without live objects is deleted.
