# An erasure missed the scratch database of an interrupted recovery

## Found

By a model that tested the operator's tools.

## Symptom

The restoring node was killed during `recover`. After a complete erasure, `recovery/` in its index directory still had the deleted keys.

## Cause

Only the next restoration on the same node removed that directory.

## Fix

Each purge of the index store removes it first.

## Test

`TestErasureRemovesTheScratchDatabaseOfARecovery`.

## Cost

None. A killed `undelete` still leaves its directory in the operator's `$TMPDIR`, which is outside the cluster.
