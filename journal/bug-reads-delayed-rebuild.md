# GETs delayed the rebuild of an extent with many damaged slots

## Found

By a model that reviewed the fixes of the storage tier on real processes.

## Symptom

With nine corrupt shard files and five GETs per second, the margin was still 1 after 120 s. Without GETs, repair took 20 s.

## Cause

It was a regression of the rule that a slot stays missing if damage is reported during its rebuild. Such a pass counted as a failure,
which doubles the delay and selects another slot. The rewritten slot got no second pass, so nothing reset the count.

## Fix

The slot gets one more pass after 4 s. Only if that is reported too does it count as a failure.

## Test

`TestReportedSlotGetsOneMorePassBeforeOtherSlots`.

## Cost

Each such slot takes 4 s and one read of its file more than without GETs.
The reproduction now takes 119 s, at a steady 13 s per slot, against 68 s on 0.3.0 (one run each, on a loaded machine).
