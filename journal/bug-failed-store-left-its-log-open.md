# A failed store left its log extent open

## Found

By a model that tried [spare extents for the change log](bug-health-hid-stalled-log-without-control.md).

## Symptom

The store of an index leader failed while its process ran. Its log extent stayed open for 10 minutes, so it could be neither repaired nor retired for an erasure.

## Cause

Only the jobs of an open store seal its extents, and the process kept its writer lease. Repair sealed the extent only when its epoch became collectable.

## Fix

When those jobs end after a failure of the store, they seal its log, checkpoint and catalog extents. If control does not answer, or a hung drive keeps the jobs from ending, the collectable epoch still does.

## Test

`TestFailedIndexStoreLeavesNoOpenLogExtent`

## Cost

A failed store reopens up to 2 s later.
