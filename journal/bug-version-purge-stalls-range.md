# Deleting the versions of one key stalled its range

## Found

A model that tested the cluster under stress.

## Symptom

While 60,000 delete markers of one key were removed, other requests to the range failed for 30 s.

## Cause

After each deletion, every replica looked for the key's newest version, and stepped over the tombstones of all newer ones. That is
quadratic.

## Fix

The state machine remembers the result until the end of its batch, and the next search starts there. The rows are the same as
before, so this needs no cluster version. Seeking from the deleted version was rejected on paper: it is quadratic if the oldest is
deleted first.

## Test

`TestDeletionOfAHistoryTakesLinearWork`.

## Cost

Each batch still steps over a key's tombstones once, until compaction drops them.
