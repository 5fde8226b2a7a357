# A revoked administrator's key created a new one

## Found

By a model that tested access rights.

## Symptom

A node that had been paused or cut off during a revocation accepted the revoked key, and committed its change after it had reconnected.

## Cause

The request was authenticated once, on the cached map. The commit did not depend on the key.

## Fix

Every admin change of the map goes through one function. It checks the key on the linearizably read map, and names it in the command, which control rejects if the key is revoked. Adding the unchanged key to each change would have needed no new field, but all concurrent changes of one administrator would conflict.

## Test

`TestRevokedKeyChangesNothingThroughANodeWithAnOldMap`, `TestChangeConflictsWithTheRevocationOfItsRequester`

## Cost

A field in the command, from cluster version 5 on. Before that, a revocation between the read and the commit is not seen.
