# `recover` listed the objects of a vanished output as deleted

## Found

By the model that built the [tombstones of extents](extent-tombstones.md).

## Symptom

The change log lacked a repacking, and its output had lost its row and all files. The objects were lost, but `recover` removed their rows and called them deleted.

## Cause

A tombstone proves only that nothing referred to its extent. `recover` excluded a relocation by searching every later extent that it knew, and it did not know this one.

## Fix

| Option | Verdict |
| --- | --- |
| Account for every sequence number up to the deletion | Rejected on paper. An extent that was allocated and never written leaves no trace either. |
| One bit in the tombstone, for an extent that was repacked | Rejected on paper. The deleted objects of every compacted extent would be dangling, even with an intact output. |
| The number of relocated records | Rejected on paper. It differs from the copies found once an output is compacted again, or the recovery is repeated. |
| The outputs as the content of the tombstone, or as further files | Rejected on paper. A crash or a full drive could leave the tombstone without them. |
| The outputs in the name of the tombstone | Chosen. The file has its complete name, or does not exist. |

Before its first relocation, the repacker adds the output to the row of each input. `recover` removes a row only if each output of its extent was scanned completely, or has tombstones whose outputs qualify in turn.
Otherwise all rows of that extent stay and are listed as dangling, because nothing tells the deleted objects from the lost ones.

The earlier entry had assumed that the name must fit the directory entry of a shard file. It need not: the shard file is deleted before the second attempt, which frees a block, and a drive that still has no space only leaves no evidence.

## Test

`TestRecoveryListsTheObjectsOfAVanishedOutputAsDangling`, with one compaction and with two. Without the fix, all four keys are listed as deleted.

## Cost

One read and one update of control for each input of an output. The fix applies to the extents that are repacked from cluster version 7 on.
If a repacking ended halfway, and its output was deleted with a current log, a later recovery lists the deleted keys of that input as dangling.
