# A bulk deletion overflowed the buffer of the change log

## Found

By a model that tested the fixes of the change log on real processes.

## Symptom

After 40,000 objects with 2 KB of metadata were deleted in 3 s, `undelete` found 4,000 and reported a gap. No fault was needed.

## Cause

Since [the log holds each deleted row](bug-undelete-misses-deletions-silently.md), a request of 40 KB can make 2 MB of changes, so 0.3.0 did not have this bug.
The buffer was written only every 2 s, and nothing slowed its writers.

## Fix

A buffer that is a quarter full is written at once. Until then, a store delays requests with deletions, and it [limits those in progress](bug-one-deletion-request-overflowed-change-buffer.md).
A backlog that has lasted 10 s delays nothing, because a full cluster needs deletions before its log can be written. Large rows needed [another fix](bug-large-rows-overflowed-change-buffer.md).

## Test

`TestUndeleteFindsEveryKeyOfABulkDeletion`

## Cost

Bulk deletions run at the speed of the log. A PUT in the same request to the store waits with them; beside bulk deletions, the slowest took 1.35 s.
When the log stalls with a backlog, deletions can get `SlowDown` for up to 10 s.
