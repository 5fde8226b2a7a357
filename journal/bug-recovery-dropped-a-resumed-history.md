# A recovery dropped a history whose voters had returned

## Found

By a model that tested the separation of two histories on real processes. No release has this bug.

## Symptom

The index nodes ran from old snapshots for 10 s, and then from their original files again. A later `recover` warned, and lost all 100 keys that were written between the snapshot and the switch.

## Cause

Leaderships were ordered only by their own times and extents, so the one of the snapshots truncated the original one, although a later leadership had continued that.

## Fix

The predecessor of a leadership is the one whose last digest it has, or else the only one whose chain of links it continues. The leaderships between the two that conflict
with the predecessor are discarded whole, and truncate nothing. An ambiguous verdict has no truncations, so its result is that of the highest positions.
A first version required a link that follows the last change exactly, although a new leader can repeat links, and kept its truncations when it was ambiguous.

What remains: if both histories end near one position, and the returning leader has over 16 unlogged entries, its records are the same whichever it continues. `recover` then mixes them and warns.
With writes up to the stop and on the snapshots, 1 of 6 runs on real processes was ambiguous and kept the snapshots' keys too; its leaderships were not inspected. More digests in each link would decide it, and were not attempted.

## Test

`TestRecoveryKeepsAHistoryWhoseVotersHaveReturned`, and `TestJudgeForks`, whose case of a return expected the wrong truncation. `TestReturnAfterALongUnloggedTermIsRecognized` is expected to fail.

## Cost

A list of the earlier leaderships for each one, in a log with a fork.
