# A recovery undid an acknowledged revocation

## Found

By a model that reviewed the documented limits.

## Symptom

A key that was revoked in the last 2 s before the loss of control worked again after the recovery.

## Cause

Control acknowledged the change before its next write of the change log.

## Fix

The leader writes the log before it acknowledges a change of access keys or the removal of a node. It waits at most 2 s, because a revocation must also work while no placement group accepts writes.

## Test

`TestRecoveryKeepsARevocationFromJustBeforeTheLoss`.

## Cost

One stripe per such change. If it cannot be written, the request [fails](bug-unarchived-revocation-is-acknowledged.md).
