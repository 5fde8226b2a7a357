# The ages of overdue work started over when the new leader had restarted

## Found

By the model that [carried those ages across leaders](bug-overdue-ages-restart-with-the-leader.md).

## Symptom

After a rolling upgrade, `WORK_OVERDUE` waited for its whole bound again.

## Cause

Each replica of control kept the ages in its memory only.

## Fix

Before its first scan, a replica asks the others for the four oldest waits of each placement group and kind of work. A wait counts only if its own scan finds the work still needed.
A replica that does not reach the leader gives none, because it may have missed that the work was impossible for a while. A file would not serve a voter that was replaced, and rows of control would need a commit for each wait.

## Test

`TestAgeOfOverdueWorkContinuesUnderALeaderThatHasRestarted`.

## Cost

One call to each other replica after a start, from cluster version 7. The ages still start over if all nine replicas stop together, which also stops the work.
