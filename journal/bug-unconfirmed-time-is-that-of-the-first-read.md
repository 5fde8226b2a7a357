# An object whose time was not confirmed is dated by its first read

## Found

By the independent checker, in a history with full index drives.

## Symptom

A PUT had a `Last-Modified` 8 s after its acknowledgment.

## Cause

Its provisional time could not be confirmed, so the next reader confirmed it with the time of that read.

## Fix

A confirmation keeps the time if the range's floor is still in its second, and otherwise moves it to the start of the next second. No predecessor has that second, because
the write was raised to the floor. The confirmation's own time only raises the floor, so the date does not depend on who confirms it, or how late.

## Test

`TestWriteWhoseTimeWasNotConfirmedIsNotDatedByItsFirstRead`. On real processes, with the gateway killed between the commits and a read 15 s later, the date was 1 s after that of the replaced object, and 15 s before the fix.

## Cost

A stalled overwrite is dated up to the length of the stall before its commit, as other stalled writes are.
