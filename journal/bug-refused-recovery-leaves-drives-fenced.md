# A refused recovery left the data drives fenced

## Found

By a model that tested the fixes of `recover` and `attest` on real processes.

## Symptom

`recover` was refused, and the operator mounted the intact index directories again. No PUT succeeded, also after a restart, and another `recover` changed nothing.

## Cause

The durable fence preceded the checks of the restoring node. Nothing raised the generations of the old control group above that fence.

## Fix

From cluster version 5, a dry run of the restoration precedes the fence. For an interruption, and below that version, `recover` raises the generations above the fences that the open drives report, if control has its quorum. Control does not do that unasked, because it would undo the fence of a running recovery.

## Test

`TestRefusedRecoveryFencesNoDrive` and `TestRecoveryReopensTheGroupsThatAnInterruptedOneHasFenced`.

## Cost

A recovery reads the log of control once more. `RestoreRequest` has `is_dry_run`, and `Survey` has `unmapped_fences`.
