# A second accepted loss hid a restore from the witnesses

## Found

By a model that read `compareCounter`.

## Symptom

An operator accepts a loss, later accepts another, and then restores copies from between the two. The stores were proved, although the storage nodes had later counters.
No client got an old row in the test: control refuses to run on directories from before a recovery, and the map retires the ranges that a recovery has replaced. Neither covers a range that had moved to another cell before the second acceptance. That case was not run.

## Cause

A store ignores the counters from before its last acceptance. It took every run that did not name that acceptance for an earlier one, also a run that named a later acceptance.

## Fix

| Option | Result |
| --- | --- |
| A counter lists all acceptances of its store | Not built. It misses a second acceptance on older copies, which lack the first. |
| Compare the times of the acceptances | Not built. A clock would decide safety. |
| A counter has the highest incarnation of its store's groups | Chosen. Every acceptance starts an incarnation above all earlier ones, so it covers no counter with a higher incarnation than the store's. |

The first version of the test passed without the fix: one drive of a witness still had the run of the second acceptance, which names the first.

## Test

`TestRestoreFromBetweenTwoAcceptedLossesIsDetected`.

## Cost

Two bytes in each counter, and only after a recovery.
