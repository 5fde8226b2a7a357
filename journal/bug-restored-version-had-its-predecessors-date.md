# A restored version matched the date of its predecessor

## Found

By a model that read the code of the provisional times, and reproduced by another.

## Symptom

An overwrite stalled for seconds, and its gateway was killed. A delete marker hid that version, and was deleted. `If-Modified-Since` with the date of the version before it then got 304.

## Cause

A version that became noncurrent lost its provisional mark, and kept its time.

## Fix

The write that hides a version confirms its time by the usual rule: it moves to the next second unless the time floor is still in its own.

## Test

`TestUnconfirmedVersionIsRestoredWithANewSecond`. On real processes, that request got 304 before the fix and 200 after it.

## Cost

None.

## Open

The hiding write can have the same second and stall too: `TestUnconfirmedVersionHiddenByAStalledWriteIsRestoredWithANewSecond`. The fix fails that test, because the range cannot tell these writes from two that did not stall.
By the code, `undelete` of a version that was deleted before its confirmation has the same result.

| Rejected, without a measurement | Why |
| --- | --- |
| Always moving the hidden version to the next second | It would be dated after its successor, and after a time that reads of a hot key have returned. |
| Keeping the mark until the version is restored | Without any fault, a version would change its date, or get 412 for its own. |
