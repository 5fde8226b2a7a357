# A recovery over idle copies discarded writes of a cell without a fork

## Found

By a model that tested the separation of two histories on real processes.

## Symptom

All nodes crashed just after PUTs in one cell, and another cell restarted from snapshots and changed nothing. After the loss of all index directories, `recover` dropped those PUTs, and exited with 2.

## Cause

It discarded every leadership that began after the idle copies had started, in every range. The first cell's new leader had logged the pending changes of its predecessor.

## Fix

Only leaderships that have keys of a proven fork are discarded, as [in `undelete`](bug-undelete-followed-idle-copies.md).

## Test

`TestPendingBatchesThatIdleLeadersHaveLoggedAreKept`

## Cost

None.
