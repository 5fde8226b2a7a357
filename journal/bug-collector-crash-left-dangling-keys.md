# After the crash of a collector, a recovery restored keys without data

## Found

By a model that tested the storage tier. The [design of the tombstones](extent-tombstones.md) had listed the case.

## Symptom

In a full cluster with a stalled log, a collector crashed after it had deleted an extent's row. `recover` later restored the extent's deleted keys, and their GETs got status 500.

## Cause

The tombstones replaced the shard files, which follows the deletion of the row. After a crash, a lost response or a change of control's leader between those steps, the sweep deleted the files without tombstones.

## Fix

| Option | Verdict |
| --- | --- |
| The sweep writes tombstones for files without a row | Rejected on paper. Such a file is no proof, so a row that control had lost would turn lost objects into deleted ones. A recovery of the index before the sweep would also find neither row nor tombstones. |
| Replace the files before the row is deleted | Rejected on paper. Control can still refuse the deletion, and the extent must then be whole. |
| Create the tombstones beside the files, after the proof and before the deletion of the row | Chosen. |

A tombstone whose deletion is then refused is harmless: `recover` uses it only for an extent without a row or files, and it expires with the others.
A drive that cannot create even an empty file gets its tombstone in place of the shard file, as before. If that holds in two sites and the collector also crashes, the keys are still listed as dangling.

## Test

`TestRecoveryAfterTheCrashOfACollectorLeavesNoDanglingKey`.

## Cost

One more read of control for each deleted extent, and one more call to each drive while the log is late. The method is new, so the fix applies from cluster version 7.
