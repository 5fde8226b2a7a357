# A restart during an accepted loss made the recovery discard stores

## Found

By a model that tested the fixes of `recover` and `attest` on real processes.

## Symptom

The nodes restarted after `attest --accept-data-loss` had stopped their replicas. `recover` then deleted the rows of a copy, and failed with "store is corrupt".

## Cause

The abandonment is durable, but the store forgot its rollback only once. After the restart, its witnesses reported the rollback again. When the restoration deleted the abandoned replica, no group required the store, so it was moved aside.

## Fix

A store forgets a rollback whenever it has an abandoned replica, and all its others are abandoned or retiring.

## Test

`TestRecoveryCompletesAnAcceptedLossAfterARestart`.

## Cost

None.
