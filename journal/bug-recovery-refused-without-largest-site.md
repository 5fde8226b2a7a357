# A recovery was refused without the largest site

## Found

By a model that tested the operator's tools.

## Symptom

With 4, 4 and 8 storage nodes and the third site down, `recover` failed with "8 of 16 storage nodes answer", and the cluster stayed down.

## Cause

The cluster ID needed a majority of all storage nodes in the cluster file.

## Fix

It needs a majority of those that answer, in two sites. The check of the inventory already refuses too few drives.

## Test

`TestRecoveryWithoutTheSiteThatHasHalfOfTheStorageNodes`.

## Cost

None.
