# Moves that restore the spread overfilled a smaller machine

## Found

By a model that reviewed the [restoration of the spread](bug-rack-spread-was-not-restored.md) on real processes.

## Symptom

A site of three machines got a fourth with drives of half the size. They ended 20% and 27% above the site's mean fill in two runs.
On 0.3.0, all drives ended within about 5%.

## Cause

`planSpreadMoves` tested the load of the destination without the slot, so it overshot by up to one slot. No later move may reduce the spread.

## Fix

The slot counts, up to 10% above the mean, if the destination's machine or rack is too small for a complete spread: the slots that the limits
of the others leave to it exceed its share of the capacity by over 10%. Elsewhere an overshoot remains allowed, because later moves pass it on.

Two attempts failed. Testing the load with the slot on every machine balanced the drives, but left groups with two slots in one rack, which is the worse bug.
In the model, over 100 seeds:

| Limit above the mean load | Runs with an overfilled drive | Runs whose spread was not restored |
| --- | --- | --- |
| 5% without the slot | 100 | 0 |
| 7% with the slot | 0 | 53 |
| 10% with the slot | 0 | 2 |

## Test

`TestMachineWithHalfSizeDrivesEndsNearMeanLoad`, with `TestSpreadIsRestoredAfterARackReturns`.

## Cost

A machine that is too small has a slot of slightly fewer groups.
