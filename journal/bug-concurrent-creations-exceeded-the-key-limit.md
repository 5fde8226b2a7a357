# Concurrent creations exceeded the limit of access keys

## Found

By a model that tested the clients.

## Symptom

64 clients created 10,018 active keys.

## Cause

Only the requester's map was counted.

## Fix

From cluster version 5, control counts again when it applies the change.

## Test

`TestNewKeyConflictsWithTheOneThatReachedTheLimit`

## Cost

None.
