# One lost stripe ended the repair of a quarantined extent

## Found

By a model that read the code; another reproduced it.

## Symptom

A quarantined extent had an undecodable stripe, and then lost its files one at a time. None was rebuilt, so `undelete` could not restore the objects of its other stripes.

## Cause

Such an extent must not block a drain, and one predicate selected the extents of both moves and repair. Faults within the durability promise can leave a stripe undecodable that was never acknowledged.

## First fix

The inventory and repair covered those extents, but moves and the scrubber did not. A rebuild that met the lost stripe never cleared its slot, so it was repeated every
2 minutes, for one missing slot in turn. A sealed extent with a lost stripe had the same endless rebuild, and also blocked every move of its group.

## Options

| Option | Result |
| --- | --- |
| Only let the scrubber read those extents | 4 of 6 runs of the two tests failed. A scrub marks all 12 slots, and each then waits for its turn. |
| Store the lost block ranges, and count a slot as complete without them | Rejected on paper. The missing bit is what keeps a former drive listed, its files undeleted, and the guards cautious, so each would need a second condition. The ranges need a bound, and damage hints name no block, so they would still mark the slots again. |
| Keep the slot missing, and record that its rebuild has ended | Chosen. Only the users that ask "is there work?" change: the index of degraded extents, the backlog, and `REPAIR_PENDING`. |

## Fix

From cluster version 6, a row lists its salvaged shards. A rebuild records one only if every block that it skipped is in a stripe that all unreachable drives together could not complete,
and if its map has the generation of the task. The record saves work and decides nothing else, so a wrong one costs time and no data:

- Reads never consult it.
- Each scrub removes it. Repair then verifies every unit of the file against its header, which replaces the ranges, and retries the lost stripes.
- The inventory removes it if the file is shorter than recorded, or if a drive of the group has returned.
- The sweep of a former drive removes it after it has supplied blocks.

Control ignores damage hints for a salvaged slot. Otherwise the rebuild of each slot, which reads the lost stripe in all others, would restart theirs.

Moves copy these extents like any other, with the valid blocks of the lost units, and the slot stays missing on its new drive.

The first version of the fix also deleted the exemption of those extents from moves, and the maintainer's own memory of salvaged slots. A model that tested a held cluster version 5,
where no row records a salvage, found three regressions against 0.4.0: a drain waited for the end of the quarantine, each further slot waited for a retry delay of up to 2 minutes,
and the blocked rebuild of a sealed extent began a move that could never end. The scheduler therefore keeps the exemption at that version, and the maintainer its memory.

## Test

`TestQuarantinedExtentWithALostStripeIsScrubbed`, `TestRebuildAndDrainEndWhileALostStripeStaysReported`, `TestLostStripeDoesNotDelayRebuildsOfFurtherSlots`,
and the files `salvage_test.go` of repair, scrub and control's state. On real processes, a quarantined extent with a lost stripe got a flipped bit in its other stripe in three slots at a time,
with a scrub after each round. 0.4.0 repaired none, and `undelete` failed. With the fix all 12 were repaired, and the object returned.

## Cost

Each scrub reads a salvaged shard once more, and `REPAIR_PENDING` appears meanwhile. A corrupt block that a read finds in such a shard waits for the next scrub.
The drive that a salvaged slot has left keeps that extent's file, and compares it with its successor at every sweep, until the extent is deleted.
At cluster version 5, the missing slots of a quarantined extent with a lost stripe keep `REPAIR_PENDING` raised.
