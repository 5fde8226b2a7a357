# A recovery waited for replicas that an earlier one had superseded

## Found

By a model that tested restores from copies, in about 1 of 15 simulated runs.

## Symptom

The index stores came from before an earlier recovery. `attest --accept-data-loss` restored control, restored no index range, and then waited without end for every range to have a quorum.

## Cause

The map of the restored control retires those replicas, and a retired replica is not in a survey. While one node still listed the old group, the stores of the other members counted as its quorum.

## Fix

A group that the map supersedes has no quorum, whoever still lists it. Its keys are restored from the checkpoints of the later incarnation, as they already were once all replicas had retired.

## Test

`TestRecoveryRestoresKeysWhoseSupersededReplicasHaveNotAllRetired` cuts one old voter off, and times out without the fix.
