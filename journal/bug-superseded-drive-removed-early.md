# A replaced drive was removed while an open extent needed it

## Found

By a model that tested drive faults on real processes.

## Symptom

Two drives were exchanged for empty ones during a site outage. Control removed the old ones, and `safe-to-remove` approved them, although an object was unreadable without them.

## Cause

Control removed a superseded drive as soon as it had no slot and no sealed extent was undecodable. That ignored open extents, and every failure before the end of the rebuild.

## Fix

The removal now has the condition of a drained drive: the drive is not the former drive of any slot.

## Test

`TestSupersededDriveIsRemovedOnlyAfterItsRebuild`

## Cost

`tristore admin drives` lists the old drive until the rebuild and any waiting seal have ended. At first `DRIVE_FAILED` lasted as long,
although its remedy had been applied, and two tests of long outages failed. The finding now ends with the replacement, as before.
