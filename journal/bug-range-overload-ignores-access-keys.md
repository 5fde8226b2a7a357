# An overloaded range is not shared between access keys

**This bug is open.**

## Found

By a model that tested the limits of release 0.5.0 on real processes. No fix was attempted.

## Symptom

One access key overloads a range. Another one, which offers a fifth of its equal share below the same date, is refused too.

## Cause

`Client.AdmitWrite` selects the share by the first segment of the object key, and never receives the access key. Keys that start with the date all have the same first segment.

## Test

`TestOverloadedRangeIsSharedBetweenAccessKeys` is expected to fail.
