# A recovery preferred copies that had only started

## Found

By a model that tested the separation of two histories on real processes. No release has this bug.

## Symptom

The index nodes ran from old snapshots for 15 s without a request. The operator moved them away and ran `recover`, which exited with 0 and lacked all 100 keys that were written after the snapshots.
The same model saw a needless warning after a plain fork, if a range had split before the snapshots.

## Cause

Every new leader logs a link, which truncated the original history. The warning came from comparing a child range with its parent's span before the split, which counted as truncated.

## Fix

If no row of any range has changed since the first election of the later history, that history is discarded instead, and `recover` warns. A span that ends before the fork is not ambiguous.

One change on the copies still makes them the history that was served last. The log cannot tell that from a restore that the operator intended,
so `recover` warns and exits with 2 whenever it leaves out logged changes that no recorded fork has superseded.

## Test

`TestRecoveryIgnoresRestoredVotersThatHaveChangedNothing`, `TestRecoveryIgnoresTheCheckpointOfAnUnrecordedFork` and `TestRangeThatWasSplitOffBeforeAForkIsNotAmbiguous`.

## Cost

After an intended restore that has served only reads, a recovery returns to the first history.
