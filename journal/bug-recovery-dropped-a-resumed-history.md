# A recovery dropped a history whose voters had returned

## Found

By a model that tested the separation of two histories on real processes. No release has this bug.

## Symptom

The index nodes ran from old snapshots for 10 s, and then from their original files again. A later `recover` warned, and lost all 100 keys that were written between the snapshot and the switch.

## Cause

Leaderships were ordered only by their own times and extents, so the one of the snapshots truncated the original one, although a later leadership had continued that.

## Fix

Of two conflicting leaderships, the one with the later continuation is kept. A leadership continues another if it has the digest of that one's last entry, or if its first link follows that one's last change.
`recover` still warns. If the log has neither evidence, the snapshots' history still truncates the original one.

## Test

`TestRecoveryKeepsAHistoryWhoseVotersHaveReturned`, and `TestJudgeForks`, whose case of a return expected the wrong truncation.

## Cost

One more pass over the pairs of leaderships, in a log with a fork.
