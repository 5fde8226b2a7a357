# The change log of a leader without control stopped

## Found

By a model that tested the operator's tools.

## Symptom

One index leader was cut off from the control voters. It kept its range, and a later recovery lost every PUT to that range since the cut.

## Cause

The extents of a node that control does not hear are sealed, and it can allocate no other. Nothing made it give up its ranges.

## Fix

From cluster version 5, each store tells its peers whether it reaches control. After 5 s in which it does not and another voter does, it hands off its ranges.
The others give it none meanwhile. If no store reaches control, nothing changes.

## Test

`TestLogContinuesIfTheLeaderDoesNotReachControl`.

## Cost

One transfer of leadership per range. If a whole cell lacks a running control group, that group seals its [spares](spare-log-extents.md) too. Its log then stops, and [the status shows that](bug-status-understates-recovery-lag.md).
