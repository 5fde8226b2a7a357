# Rebalancing oscillates on drives with few extents

## Found

By a model that filled 36 drives of 64 MiB under churn.

## Symptom

It counted 469 replacements among 288 slots in 6 minutes. In the model of the scheduler, 3212 of 3784 moves returned a slot to a drive that it had left.

## Cause

Rebalancing follows the current bytes of each slot, which a few writes and deletions change.

## Fix

Open. None was attempted.

## Test

`TestChurnOnFullDrivesMovesNoSlotBack`, marked as expected to fail.

## Cost

None.
