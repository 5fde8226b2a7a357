# `undelete` silently followed a history that a recovery had discarded

## Found

By a model that tested the choice between two histories.

## Symptom

Index nodes started from snapshots and changed nothing, so `recover` kept the first history. `undelete` then restored none of its 20 deletions, and exited with 0.

## Cause

`undelete` always follows the history that was served last, and cannot tell which one a recovery has kept.

## Fix

It reports a gap and exits with 2 if a recovery has followed a fork that began after `--time`. It still does not restore those keys.

## Test

`TestRecoveryIgnoresRestoredVotersThatHaveChangedNothing`

## Cost

The gap is also reported if that recovery has kept the later history.
