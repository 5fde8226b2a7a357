# The admin command of 0.3.0 left a recovery unfinished

## Found

By a model that tested the operator's tools on real processes.

## Symptom

At cluster version 5, the `recover` of 0.3.0 exited with 0, without the fence and the audit. After its `--release`, health showed `RECOVERY_UNFINISHED` and DeleteBucket failed, which the new `recover --confirm` could not clear. The `undelete` of 0.3.0 hung without output.

## Cause

The admin certificate was exempt from the version check, except in heartbeats, so `undelete` waited for the cluster time forever. The restoring node set `has_unreconciled_buckets`, which only the new command clears, and only while the recovery was held.

## Fix

The control leader refuses every request of a command that is too old, with an error that 0.3.0 does not retry. A node that is asked to restore control checks the version in the archived map before it creates the group. `recover --confirm` holds an unfinished recovery again if it was released, and finishes it.

Surveys are not refused, because 0.3.0 would discard the error, and advise starting the nodes with empty index directories. A plain `attest` is the same in both releases, and stays allowed.

## Test

`TestAdminCommandOfAnEarlierReleaseIsRefused`, `TestRecoveryFinishesOneThatWasReleasedTooEarly`.

## Cost

The binary must be upgraded wherever `recover` or `undelete` runs. Release 0.3.0 prints "control has no leader" before the refusal of a running leader.
