# The lock of a freed version made every recovery fail

## Found

By a model that tested the operator's tools.

## Symptom

A full cluster freed a version whose retention had ended, while its log was stalled, and then lost its metadata. Every run of `recover` failed on that key, and `--release` was refused because the recovery was unfinished.

## Cause

`recover` repeats such a deletion from the [tombstones](extent-tombstones.md), and passed no time to the range, which then treats every retention as running. The refusal ended the command.
A governance retention that the lost deletion had bypassed, and a legal hold that the lost history had removed, did the same.

## Fix

The tombstones prove that the deletion was allowed, so `recover` repeats what allowed it too: it removes the hold, and passes the end of the retention as the time.
The cluster time alone would not do, because the recovery also loses measured time, by which a retention ends.
No deletion can precede the date of a compliance retention. Such a version stays, and is listed as dangling. A lock never ends the command.

## Test

`TestRecoveryOfAFullClusterRemovesVersionsThatWereLocked`.

## Cost

None outside a recovery.
