# A killed node lost its last log lines

## Found

By `TestCrashAtEveryRepackAndCollectionPoint`, with `-faults.full`.

## Symptom

Nodes that killed themselves at a crash point had not logged it. The record of an acknowledged deletion or admin change could be lost in the same way.

## Cause

The fix of the [blocked log](bug-blocked-log-keeps-deposed-leader.md) made every write of the log asynchronous, so 0.3.0 did not have this bug.

## Fix

A caller waits for its line unless an earlier one is still queued, or all callers have waited 0.1 s in the current second. A crash point flushes the log.

## Test

`TestLineIsWrittenBeforeItsCallReturnsUnlessTheOutputIsSlow`

## Cost

An output that blocks delays its node twice by 0.1 s. A slow one can do so every second.
