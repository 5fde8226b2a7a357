# One DeleteObjects overflowed a small buffer of the change log

## Found

By a model that tested the [previous fix](bug-bulk-deletion-overflowed-change-buffer.md) on real processes.

## Symptom

With a `memory_limit` of 128 MiB, one request deleted 1,000 rows of 6 KB. `undelete` found at most 157 and reported a gap.

## Cause

That fix admitted one request whole, whatever the size of the buffer.

## Fix

A store has one deletion in progress for each 32 KiB of its buffer, which is 1,024 by default, and commits a larger request in several steps.
The first attempt refused the excess instead. At 128 MiB, concurrent requests then got `SlowDown` for many keys, and `TestConcurrentBulkDeletionsAreBounded` failed.

Large rows needed [another fix](bug-large-rows-overflowed-change-buffer.md).

## Test

`TestUndeleteFindsEveryKeyOfABulkDeletion`, with a concurrency of 600.

## Cost

With a small `memory_limit`, a large DeleteObjects takes up to eight commits in sequence.
