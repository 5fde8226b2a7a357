# An erasure was complete while deleted keys remained in the change log

## Found

By a model that tested the operator's tools.

## Symptom

The index nodes were paused for 3 s just after `erase start`. The erasure was reported as complete, and the deleted keys were in extents of the change log.

## Cause

An extent's erasure time was its allocation, although it received changes that had waited since before the request. A checkpoint that opened another extent had the same flaw.

## Fix

From cluster version 5, the allocation carries the time of the oldest change, or of the checkpoint's start. If the extent is then already due, control raises the
version of its group, which voids earlier reports on that group, and the writer seals it at once. An index store counts as erased only once its stored changes are archived.

That left a hole: a spare was purged at once, and then received the unarchived changes with the snapshot of a range. No store is now purged for a request until
the leaders have archived the changes before it.

A model that tested that fix cut a spare off for 8 s. No leader answered, which counted as no lag, and the spare recorded its purge. The leaders that answer must now cover every key.

## Test

`TestRequestedErasureCoversUnarchivedChanges`, `TestRequestedErasureCoversUnarchivedChangesInASnapshot` and `TestRequestedErasureCoversUnarchivedChangesInASnapshotAfterAPartition`.

## Cost

A log that is late by more than about 4 s costs the erasure a second round of checkpoints, and can cost it a `collection_interval`.
While a request is pending, a store is purged only when it reaches the leaders of all ranges, also those of other cells.
