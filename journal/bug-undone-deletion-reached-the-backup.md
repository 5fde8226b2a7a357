# A deletion reached the backup although it was undone, or before its delay

## Found

By a model that reviewed the code, and by one that tested the connectors. An undelete in an unversioned bucket did not save the key's older copies. A version that was deleted, undeleted and deleted again lost its copy seconds after the second deletion.

## Cause

The deleter read the feed only up to the due event, and inferred "undone" from the source's present state.

## Options

| Option | Verdict |
| --- | --- |
| Compare dates or `restored_ms` in the source | After the second deletion no row is left. |
| The follower records each undelete | A new configuration's follower starts at the end of the feed, and its deleter at the beginning. |
| Remember all undoing events | Every upload undoes a delete marker, so the memory has no bound. |
| **Remember the waiting deletions** | Built. |

## Fix

A deleter reads the feed to its end, and keeps the deletions that wait in memory. Later events of the key cancel them. A version is deleted only once the watermark has passed its due time, and a gap starts the delay again.
A delete marker likewise needs a deletion that no later change of the current version has followed. A marker by its date alone must be newer than every copy.
The stored state is still one cursor, before the oldest waiting deletion.

Null versions share one ID, so their deletion covers copies by date, up to the next upload. The first form noted that upload only in the last deletion. After two null markers in a row, the first then removed the copy of a later upload. The property test found that in 2 of its first 48 seeds.

Seed 3272 of the property test later found that a second deletion of the null version, even a marker that replaced nothing, still removed the copies of a first one that was undone. A lower bound for the dates that it covers fixed that case, but seed 5003 found that an earlier deletion with the same ETag was taken for the undone one.
ETags identify no null version, so its undelete now cancels all pending deletions of the key's null versions. The copy of an unrelated one then stays until the key's next deletion. `TestLaterNullMarkerKeepsCopiesOfUndoneDeletion` and `TestEarlierDeletionWithSameETagHidesNoUndelete` have those cases.

## Test

`TestRepeatedNullMarkerDeletesNoLaterCopy` has that case. `TestUndoneDeletionOfUnversionedObjectDeletesNoCopy` and `TestSecondDeletionHasItsOwnDelay` failed before the fix. The property test checks the delay of each deletion at its target. No test in the suite fills the queue.

## Cost

A version is deleted up to 10 s later. A task keeps up to 48 MiB of deletions, about 100,000. Beyond that it works in windows, and reads the feed again for each; it then gives up the deletions that the target has refused, and counts them as `abandoned_deletions`. A restart reads the events of one delay again.
