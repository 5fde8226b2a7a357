# A small step back of the clocks repeated Last-Modified

## Found

By a model that tested the [fix for delayed writes](bug-delayed-put-keeps-last-modified.md).

## Symptom

After all clocks stepped back by 45 s, writes that were 10 s apart had one date. Date conditions gave a stale 304, a spliced 206 and a lost update.

## Cause

The cluster time followed the step, and each range raised every write to its time floor until the time had caught up.

## Fix

The leader follows a correction backwards of up to a minute by running 10% slower.

Rejected, without a measurement: keeping the time provisional makes every read a commit, and raising the floor for each write lets a hot key run ahead.

The time still steps back if no site keeps running, and the clocks are set back by more than the outage lasts. It also does after a confirmed correction of more than a minute.

## Test

`TestSmallStepBackOfAllClocksRepeatsNoLastModified`.

## Cost

The cluster time is ahead of corrected clocks for ten times the correction. Meanwhile, presigned URLs expire that much early, and a second of `Last-Modified` lasts 1.1 s.

## After a restart

[Repeated dates and revived URLs](bug-restart-stepped-the-time-back.md) have their own fixes.
