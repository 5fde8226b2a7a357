# The ages of overdue work start over when the new leader has restarted

**This bug is open.**

## Found

By the model that [carried those ages across leaders](bug-overdue-ages-restart-with-the-leader.md).

## Symptom

After a rolling upgrade, `WORK_OVERDUE` waits for its whole bound again.

## Cause

Each replica of control keeps the ages in its memory only.

## Test

`TestAgeOfOverdueWorkContinuesUnderALeaderThatHasRestarted` is expected to fail.
