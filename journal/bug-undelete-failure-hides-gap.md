# One failed object hid the gap warning of `undelete`

## Found

By a model that read the code.

## Symptom

If an object could not be restored, the command reported only that, although the log also had a gap.

## Cause

It returned at the first kind of error.

## Fix

It prints the gaps beside any error. The exit status is 1 after an error, and 2 for gaps alone.

## Test

`TestUndeleteReportsAGapBesideAFailure`.

## Cost

None.
