# `undelete` silently followed a history that a recovery had discarded

## Found

By a model that tested the choice between two histories.

## Symptom

Index nodes started from snapshots and changed nothing, so `recover` kept the first history. `undelete` then restored none of its 20 deletions, and exited with 0.

## Cause

`undelete` always followed the history that was served last, and nothing records which one a recovery has kept.

## Fix

For each incarnation that a later one follows, `undelete` repeats the decision of `recover` with the changes of that incarnation alone.
If no row had changed since the fork, it follows the first history. The idle one has no deletion, so that misses none, whichever history the recovery kept.
Only the links of idle leaders are left out, and only in ranges with a fork. An earlier version also left out their batches, in every range. A model that tested it
thus lost deletions that such a leader had logged for its crashed predecessor (`TestPendingBatchesThatIdleLeadersHaveLoggedAreKept`).

After any other fork that began after `--time` and preceded a recovery, it reports a gap and exits with 2. That includes idle copies if control has recorded a fork since,
or if ranges that the recovery did not replace have changed since. The first fix reported this gap in every case, and restored nothing.

## Test

`TestRecoveryIgnoresRestoredVotersThatHaveChangedNothing`

## Cost

The gap is also reported if that recovery has kept the later history. If an operator made it keep idle copies, `undelete` also undoes the deletions of the first history.
