# A range move dropped changes from the log

## Found

By a model that audited recovery.

## Symptom

Objects were deleted just before their range moved to another cell. `undelete` restored nothing and reported no error.

## Cause

The new replicas received only rows. The old ones discarded their unarchived changes when they were removed.

## Fix

From cluster version 5, a snapshot carries the sender's [stored changes](bug-change-log-gap-after-restart.md), and the receiver syncs them before it installs the rows.
A move that waits for the log was rejected, because it would stop when the data drives are full.

## Test

`TestUndeleteRestoresDeletionsJustBeforeARangeMove`.

## Cost

One more sync per snapshot, and normally about 2 s of the range's changes in it.
