# A recovery dropped a history whose voters had returned

## Found

By a model that tested the separation of two histories on real processes. No release has this bug.

## Symptom

The index nodes ran from old snapshots for 10 s, and then from their original files again. A later `recover` warned, and lost all 100 keys that were written between the snapshot and the switch.

## Cause

Leaderships were ordered only by their own times and extents, so the one of the snapshots truncated the original one, although a later leadership had continued that.

## Fix

Only a leadership that the last one descends from truncates others. An ambiguous verdict has no truncations, so its result is that of the highest positions.
A first version required a link that follows the last change exactly, although a new leader can repeat links, and kept its truncations when it was ambiguous.
A second chose a predecessor by the digests of 16 entries, or else by the chain of links, and was ambiguous in 1 of 6 runs on real processes. A leadership now [lists its preceding terms](bug-fork-rules-guessed-from-positions.md).

## Test

`TestRecoveryKeepsAHistoryWhoseVotersHaveReturned`, and `TestJudgeForks`, whose case of a return expected the wrong truncation. `TestReturnAfterALongUnloggedTermIsRecognized`.

## Cost

A list of the earlier leaderships for each one, in a log with a fork.
