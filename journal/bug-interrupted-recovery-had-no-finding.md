# Health did not show the fence of an interrupted recovery

## Found

By a model that tested the [reopening of fenced groups](bug-refused-recovery-leaves-drives-fenced.md).

## Symptom

`recover` was interrupted after its fence, and the old voters returned. PUTs failed, and no finding named the cause or the remedy.

## Cause

Only the recovery's own survey reported the fences.

## Fix

Heartbeats report such a fence, and health shows `RECOVERY_UNFINISHED`.

## Test

`TestRecoveryReopensTheGroupsThatAnInterruptedOneHasFenced`

## Cost

One field in the heartbeat.
