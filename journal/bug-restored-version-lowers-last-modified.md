# A restored version lowers the key's `Last-Modified`

## Found

By a model that tested clients on real processes.

## Symptom

After a DELETE of the current version by its ID, a GET returned the older version with its earlier date. `If-Modified-Since` with the deleted version's date got 304, and a PUT with `If-Unmodified-Since` got 200.

## Cause

A key has no date of its own, only that of its current version. The manual promised that it never decreases.

## Fix

In S3, a version has one date, whether it is read by its ID, as the current object or in a listing, and tools choose versions by it. A new date for the restored version would falsify that,
so release 0.4.0 left the bug open. The wrong guess was that conditions must use the displayed date.

The row now also stores when it was restored, at least at the time floor. The version is unmodified since later dates, and since its own. The latter is wrong if a successor had the same second, so
such a version is marked at its return, and then never matches its own date. A search of all sequences of eight puts, deletions, reads and ticks on a model found no false match,
and found one when either field or the [closing of seconds](final-write-times.md) was left out.

That model had no `undelete`. A version that returns from a permanent deletion is always marked, because no row shows which versions of its second existed meanwhile.
A read by a version ID other than `null` ignores both fields.

## Test

`TestDateConditionsSeeARestoredVersion`, and the random histories of `TestDateOfAClosedSecondMatchesNoOtherVersionAfterRestorations`.

## Cost

A marked version gets 200 for `If-Modified-Since` and 412 for `If-Unmodified-Since` with its own date. It needs cluster version 6.
