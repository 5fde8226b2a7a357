# Quarantined extents were not rebuilt

## Found

A model that followed up leads from a code review on real processes.

## Symptom

The drives of a deleted object's extent were replaced one at a time, each after convergence. `undelete` then failed within its
period, with health `ok`.

## Cause

Repair, the inventory and health all selected sealed extents only, so the losses of a quarantined extent added up.

## Fix

Repair rebuilds quarantined extents after all others. The inventory checks their files, their former drives are kept, and
`REPAIR_PENDING` counts them. Control finds them through the index of quarantines, so no stored format changes.

They are still not scrubbed, and do not count toward the margin.

## Test

`TestQuarantinedExtentIsRebuilt`.

## Cost

A rebuild also writes the quarantined bytes. While one is degraded, each poll reads all quarantined rows of its group.
