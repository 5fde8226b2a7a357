# A slot whose drive fills during its rebuild is not reassigned

## Found

By a model that fixed the space checks of placement.

## Symptom

In the model of the scheduler, the slot stays on the full drive, although the others are about 30% full.

## Cause

Only the slots of lost drives are replaced, and rebalancing moves only slots of healthy groups.

## Fix

Open. None was attempted.

## Test

`TestSlotIsReassignedIfItsDriveFillsDuringTheRebuild`, marked as expected to fail.

## Cost

None.
