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

A damaged block stayed even then: the scrubber skipped those extents, and control dropped the hints of readers. From cluster version 5, control applies the hints, a requested scrub
covers the extents that were quarantined before it, and a periodic one those whose quarantine is as old as a due scrub. They do not count toward the margin.

## Test

`TestQuarantinedExtentIsRebuilt` and `TestDamagedBlockOfAQuarantinedExtentIsRepaired`.

## Cost

A rebuild also writes the quarantined bytes. While one is degraded, each poll reads all quarantined rows of its group. After a requested scrub, the scrubber and the status read the rows of earlier quarantines until those end.
