# A write of the discarded history survives `recover`

## Found

By two models that tested the choice between two histories.

## Symptom

After a fork under load, one key returned with a write from about 1 s before a split of the discarded history. `recover` exited with 2, but said that it had used only the served history.

## Cause

Both children of a split log their parent's pending batches. The node that restores one child drops the truncation of the other as irrelevant, and so replays its copy. This was inferred from the log, and a unit test shows it.

## Fix

Open, and not attempted. `removeDiscarded` probably needs all truncations.

## Test

`TestBatchThatADiscardedSiblingHasLoggedIsRemoved` is expected to fail.

## Cost

None.
