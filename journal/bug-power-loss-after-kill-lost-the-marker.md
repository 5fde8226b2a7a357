# A power loss after a kill left a store without its marker

## Found

`TestCrashedStoreIsNeverTakenForCorrupt` failed once in CI on a busy machine. It discarded the store's log, so the cause of that failure is inferred. With random pauses
in its filesystem and the log enabled, 2 of about 600 sequences ended with "no current MANIFEST".

## Symptom

An intact store was moved aside as corrupt, and started empty.

## Cause

Pebble names its current MANIFEST in the name of a marker file. `failStopFS` synced the directory after it created a marker, so that the previous one could be removed.
A process that is killed between the two steps leaves both markers, of which only the previous one is durable. `pebble.Open` removes that one before any directory sync.
A power loss may then keep the removal and lose the creation. Filesystems that journal directory changes in order do not do that, but POSIX allows it.

I first suspected the test, whose copies of a disk are not atomic.

## Fix

The sync now precedes the removal of a marker instead of following its creation, so it also covers a marker that an earlier process created. The random test logs the cause of a corruption.

## Test

`TestPowerLossAfterAKillLeavesAMarker` fails every run without the fix. With it, 2,023 sequences with random pauses left a marker on every crashed disk.

## Cost

None: the number of syncs is the same, except for one more in such a start.
