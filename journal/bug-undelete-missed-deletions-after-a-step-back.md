# Undelete silently missed deletions after a step back

## Found

By a model that tested the [fix for starts with wrong clocks](bug-start-with-wrong-clocks-expired-objects.md).

## Symptom

After the correction of clocks that were 400 days behind, `undelete --time 1h` omitted a deletion of 90 s ago, and exited with 0.

## Cause

The deletion has the wrong cluster time, and the selection ignored the clock history.

## Fix

The command reports a gap, and exits with 2, if the time has stepped back to before `--time`. It does not select those deletions: their times also match older ones, which it must not undo.
To restore them, raise `quarantine_period` and give the time in the message.

## Test

`TestUndeleteReportsAGapAfterAStepBack`.

## Cost

None measured.
