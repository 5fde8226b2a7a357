# A revocation is acknowledged although it is not archived

## Found

By a model that made revocations survive a recovery.

## Symptom

A key was revoked while the log accepted no writes. The request succeeded, and the key was active again after a recovery.

## Cause

The request waits at most 2 s for the log, and then succeeds with only a warning in the log of the node.

## Fix

After a revocation, a change of scopes or the removal of a node, the admin API asks the control leader to confirm that the log has every committed change, and no
open gap. If it cannot, the request fails with status 504, and the error says that the change is in effect. A flag in the command's result was rejected, because
a repeated revocation commits no command.

## Test

`TestRecoveryKeepsARevocationThatWasAcknowledgedWhileTheLogStalled` and `TestRevocationTakesEffectAndFailsUntilItIsArchived`

## Cost

One more call to the leader. While the log is stalled, as on a full cluster, these commands fail after about 10 s. It needs cluster version 5.
