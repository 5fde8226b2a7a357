# A restored version lowers the key's `Last-Modified`

## Found

By a model that tested clients on real processes.

## Symptom

After a DELETE of the current version by its ID, a GET returned the older version with its earlier date. `If-Modified-Since` with the deleted version's date got 304, and a PUT with `If-Unmodified-Since` got 200.

## Cause

A key has no date of its own, only that of its current version. The manual promised that it never decreases.

## Fix

Open, and not attempted, because two requirements conflict. In S3, a version has one date, whether it is read by its ID, as the current object or in a listing, and tools choose versions by it.
A new date for the restored version would falsify that. The manual now names the exception. A copy of the older version restores it with a new date.

## Test

`TestRemovalOfTheCurrentVersionDoesNotLowerTheKeysTime` is expected to fail.

## Cost

None.
