# A revocation is acknowledged although it is not archived

## Found

By a model that made revocations survive a recovery.

## Symptom

A key was revoked while the log accepted no writes. The request succeeded, and the key was active again after a recovery.

## Cause

The request waits at most 2 s for the log, and then succeeds with only a warning in the log of the node.

## Fix

Open. None was attempted. The response could state that the revocation is committed but not archived.

## Test

`TestRecoveryKeepsARevocationThatWasAcknowledgedWhileTheLogStalled`, marked as expected to fail.

## Cost

None.
