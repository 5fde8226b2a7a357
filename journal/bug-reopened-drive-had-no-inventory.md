# A drive that was opened again had no inventory

## Found

By a model that tested the storage tier, which saw it once. The lost mark was found while reading that code.

## Symptom

A drive was swapped for its own old copy, and its lost files counted as intact until the next periodic inventory. So did those of a node that restarted quickly, or in the first minute of the group's maintainer.

The same held for a copy that the destination of a move lost before the move ended. Another model suspected that from the code.

## Cause

An inventory became due only when the map showed a drive offline and then online. A node opens a swapped drive within a second, so control never saw it offline. A maintainer followed a group only from its first round on.
An inventory also dropped a finding if the extent's row had changed meanwhile, even by a report of garbage, and did not probe that file again.

## Fix

A drive has a random `opening_id`, which is new whenever its node opens it. The map has that ID, and its change counts as a return, as does the end of a move. A return also starts the first round of a new maintainer.
After a finding that could not be recorded, the next round repeats the listings and the probes.

## Test

`TestDriveThatIsOpenedAgainStartsAnInventory`, `TestDestinationOfAMoveIsListedAtOnce` and `TestInventoryRepeatsItsProbesAfterAConflict`

## Cost

The field needs cluster version 7. Every start of a storage node changes the map once more, and so does the advance to that version, which starts one inventory of every group.
