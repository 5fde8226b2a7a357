# A cluster that was created with `hold_cluster_version` wrote no recovery point

## Found

By a model that tested the operator's tools.

## Symptom

Health was `ok`, and after the loss of the index directories `recover` found no checkpoint.

## Cause

The setting made a new cluster start at version 3, which has no recovery points, erasure or repacking. Health measured only the lag of a running backup.

## Fix

A new cluster always starts at the newest version of its binary, and the setting holds that version. A cluster that is still at version 3 has `RECOVERY_POINT_OLD`.

## Test

`TestClusterCreatedWithAHeldVersionIsRecoverable` and `TestHealthReportsAVersionWithoutRecoveryPoints`.

## Cost

A cluster cannot be rolled back to a release before the one that created it. One that 0.3.0 created with the setting has a warning until it is cleared.
