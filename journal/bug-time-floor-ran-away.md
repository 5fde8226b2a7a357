# Two gateways with different times drove Last-Modified minutes ahead

## Found

By a model that tested the [fix for a restart with clocks that were behind](bug-restart-stepped-the-time-back.md).

## Symptom

One gateway was cut off from control while all clocks were corrected by 5 s. With overwrites through it and another gateway, a range's dates ran 351 s ahead and then fell by 177 s, and a cache got 304.

## Cause

A confirmation advanced a floor that was ahead whenever its time differed by 1.1 s from that of the last advance. Two alternating gateways always met that condition.

## Fix

The range's leader measures the age of the floor on its monotonic clock, and raises the confirmation's time before it proposes it. The floor needs no further stored state.

## Test

`TestGatewaysWithDifferentTimesKeepTheFloorNearTheLaterOne`.

## Cost

A start or a snapshot [loses the measured age](bug-split-repeated-last-modified.md).
