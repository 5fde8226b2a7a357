# A slot whose drive filled during its rebuild was not reassigned

## Found

By a model that fixed the space checks of placement.

## Symptom

The slot stayed on the full drive, and its shards stayed missing, although the other drives were about 30% full.

## Cause

Only the slots of lost drives were replaced, and rebalancing moves only slots of healthy groups.

## Fix

If a full drive has no space for the missing shards of a slot, control moves the slot, also during a site outage. The destination must
stay outside its reserve. The copy of a missing shard has the priority of its rebuild.

Replacing the slot was rejected on paper: it would discard the shards that the full drive has, and lower their margin.

## Test

`TestSlotIsReassignedIfItsDriveFillsDuringTheRebuild`, `TestBlockedRebuildMovesDuringAnOutageOnlyToADriveWithSpace`,
`TestRebuildContinuesOnAnotherDriveIfItsDriveIsFull`.

## Cost

The missing shards count only once the whole slot is copied. A group with an unrecoverable extent waits until that is collected.
