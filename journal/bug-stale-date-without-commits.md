# `Date` is old while a range cannot commit

**This bug is open.**

## Found

By a model that reviewed the journal. No fix was attempted.

## Symptom

A read of the last object that an idle range has written gets the `Date` of that write, while the range cannot commit. An SDK that ignores `Age` sets its clock by it, and its next request can get status 403.

## Cause

A `Date` after `Last-Modified` promises that no later version has that date, and that promise needs a commit. [The design](final-write-times.md#costs) explains why omitting `Date` is wrong too.

## Test

`TestDateIsCurrentWhileARangeCannotCommit` is expected to fail. It accepts a refusal of the read.
