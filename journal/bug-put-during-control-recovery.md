# A PUT during a recovery of control was lost

## Found

By a model that tested the metadata recovery.

## Symptom

Only control was lost. A PUT that was acknowledged during `recover` became a dangling entry, and its files were deleted after the release.

## Cause

The recovery finds lost allocations by listing the shard files, and fenced the placement groups only afterwards. A gateway first wrote to a spare extent between the two.

## Fix

The command fences every group of the newest map that a running node has cached, before any store lists the drives. A node that has opened no drive yet counts as fenced.
A drive refuses appends to a group that its map lacks, because no recovery would fence that one.
A new group starts at the generation of the latest recovery, because a lost group with its ID may have been fenced.

## Test

`TestPutDuringARecoveryOfControlIsNotLost`, `TestAppendToAGroupThatTheMapLacksIsRefused`.

## Cost

PUTs fail from the fence until the recovery has finished, also if it is interrupted.
