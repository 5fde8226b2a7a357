# A long copy was stored, but reported InternalError

## Found

A model that reviewed the documented limits.

## Symptom

A copy sent its version ID after 5 s. If versioning was then suspended, it was stored as the null version, and ended with
`InternalError`. If versioning was enabled, the response lacked the ID.

## Cause

The header came from the gateway's map, and the range did not check it.

## Fix

From cluster version 5 on, the commit is conditional on the prediction. If that fails before the headers are sent, the copy starts
again with the other prediction. Afterwards it ends with `SlowDown`, and stores nothing.

## Test

`TestLongCopyReturnsItsVersionID`.

## Cost

A copy through a gateway with a stale map writes its bytes twice.
