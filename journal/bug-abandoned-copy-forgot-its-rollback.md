# A restored copy of an abandoned store forgot its rollback

## Found
By a model that read the fixes of `attest --accept-data-loss`.

## Symptom
A store was copied while its replicas were abandoned, took part in the new incarnation, and was then restored. It counted as proved, although its witnesses reported the rollback.

## Cause
An abandoned store [forgot every rollback](bug-restart-during-accepted-loss.md), because a late witness can report the accepted one again.

## Fix
The store records the run in which it abandons replicas, and the counters of its later runs name that run. A lost counter of that run or a later one is a new rollback, which only another abandonment accepts.

## Test
`TestRestoredCopyOfAbandonedStoreIsRolledBack`.

## Cost
One more sync in an abandonment, and 9 bytes in each counter after it.
