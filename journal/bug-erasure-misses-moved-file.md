# An erasure was reported complete while a drive held the object

## Found

A model that reviewed the code, with tests on virtual time.

## Symptom

`erase status` reported completion while the destination of a move held a shard of the erased object. A delayed rebuild could also
write one again afterwards.

## Cause

The deletion of an extent omitted the destination of a move. A file belongs to the sweep of its group while its drive has the
slot, and otherwise to the sweep of its node, so two clean reports from different times could both miss it.

## Fix

The deletion includes the destination. From cluster version 5, each report names its map version, and proves nothing once a group
has changed; the group is then swept again. A drive also refuses writes to a deleted extent for an hour. It keeps that list in
memory only.

## Test

`TestCompletedErasureLeavesNoFileOnDestinationOfMove`, `TestCompletedErasureLeavesNoFileOfADelayedRebuild`,
`TestSweepBeforeAGroupChangeProvesNoErasure`.

## Cost

One more sweep of a group after it changes. Until the sweeps have run again, `erase status` lists their locations.
