# Changes of large rows overflowed the buffer of the change log

## Found

By a model that fixed [bulk deletions](bug-one-deletion-request-overflowed-change-buffer.md). The model that fixed this bug found the other mutations by reading.

## Symptom

After 100 objects with rows of 60 KB were deleted at once, `undelete` reported a gap and lacked keys. Tagging, versioned overwrites and the deletion of versions also write whole rows to the log.

## Cause

The admission counted deletions, not bytes, and ignored the other mutations that write an existing row again. It also ended once a backlog had lasted 10 s, even if the log kept taking it.

## Fix

The leader reads the rows that a mutation will write again or delete, and admits a twelfth of the buffer at a time. That covers lifecycle rules, relocations and uploads too.
One large batch does not count against the buffer, because a single mutation cannot be divided.
A small deletion weighs its real bytes, so a small buffer admits more of them than the former count. No step starts after half of the request's time, and an ambiguous small deletion is not delayed.

A backlog counts as stalled only if its batches older than 10 s are a backlog by themselves. Any progress was rejected as the criterion: that of
other stores would block the deletions of a store whose own log is stalled.

## Test

`TestUndeleteFindsEveryKeyOfABulkDeletionOfLargeRows`, `TestRewritesOfLargeRowsLeaveNoGapInTheLog`, `TestBacklogDelaysDeletionsWhileTheLogReplacesIt` and `TestOneBatchAboveTheLimitIsKept`.

## Cost

One more local read on the leader for each deletion, relocation, change of tags and versioned PUT, and none for other PUTs. Bursts of changes to large rows run at the speed of the log, and can get `SlowDown`.
