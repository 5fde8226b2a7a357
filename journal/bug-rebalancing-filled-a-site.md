# Rebalancing filled a site that was 60% full

## Found

A model that tested the storage tier, on real processes with twelve drives of 32 MiB in one site.

## Symptom

A machine was rebuilt elsewhere and returned. Rebalancing then took every drive to between 80 and 100%. A drive that
failed next was not rebuilt: 85 and 92 extents remained after 60 s.

## Cause

Placement counted only the bytes of assigned slots. The files of former slots stay for `quarantine_period`, so a drive
full of them appeared empty, and a move appeared to free its source.

## Fix

The model takes each drive's used bytes from its heartbeat, and adds what rebuilds and moves have yet to write.
Rebuilds, drains and the preview of a drain need space for the slot. Rebalancing must also leave space for two more
slots, and skips a drive without a current report.

The headroom counts slots and not a fixed share of the drive, because drives on a shared, nearly full filesystem would
otherwise never be balanced.

## Test

`TestRebalancingLeavesSpaceForARebuild` and `TestRebuildAvoidsADriveThatIsFilledByFormerSlots` fail without the fix.

The fix is partial. The first reproduction passed in 3 of 3 runs at first, and later failed in 3 of 3 at `08119d6` and in 3 of 7 at `0c03a35`. The returned drives are then about 82% full, like the others,
and a slot of the failed drive can fit on no drive that its group may use. No further fix was attempted. `TestScript/rebalancing_fills_site` is expected to fail.

## Cost

On a fuller site, rebalancing and drains pause until the files of former slots are deleted. A slot whose drive is filled
by clients during its rebuild still stays on that drive.
