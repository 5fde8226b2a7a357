# `undelete` silently omitted deletions

## Found

By a model that checked client histories under faults. The other cases come from earlier simulation runs.

## Symptom

An object that was deleted before the oldest checkpoint did not return, and the command printed `restored 0 objects` with exit status 0.

## Cause

Without a checkpoint before `--time`, the command began at a later one, skipped the log before it, and reported no gap. It also took three other kinds of missing
evidence for none: a stalled log, changes that only the survivors of a recovery had, and a deleted row whose write was in a gap.

## Fix

- A range sets a row to its last value just before it deletes it, and the command replays the log from `--time` whatever the checkpoint. Without an earlier
  checkpoint, the links must begin before `--time` or at the creation of the cluster. Otherwise it reports a gap.
- The command asks the leaders for unarchived changes, waits for them, and reports those that remain.
- A recovery first makes its survivors archive their changes. If they cannot, the header records the time, and the command reports a gap until then.

Rejected without building them: refusing deletions until the first checkpoint means minutes of errors after a large recovery, and a deleted value from the leader
alone would be one replica's word.

## Test

`TestUndeleteRestoresDeletionsBeforeTheFirstCheckpoint`, and the other tests in `test/correctness/undelete/undelete_log_test.go` and `undelete_gap_test.go`.

## Cost

An unconditional DELETE reads and writes its row on all nine replicas; before, only the leader read it. The log holds each deleted row once more.
