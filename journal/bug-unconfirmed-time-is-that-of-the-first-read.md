# An object whose time was not confirmed is dated by its first read

## Found

By the independent checker, in a history with full index drives.

## Symptom

A PUT had a `Last-Modified` 8 s after its acknowledgment.

## Cause

Its provisional time could not be confirmed, so the next reader confirmed it with the time of that read.

## Fix

Open, and not attempted. It came with provisional times, which stay, because a stale 304 is worse. A reader could use the next second instead, but the range raises every time to its floor.

## Test

`TestWriteWhoseTimeWasNotConfirmedIsNotDatedByItsFirstRead`, which is expected to fail.

## Cost

None yet.
