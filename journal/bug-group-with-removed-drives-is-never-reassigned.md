# A group that had lost seven drives was never reassigned

## Found

By a model that tested the operator's runbooks on real processes.

## Symptom

After `remove --accept-data-loss` of seven drives of a 6+6 group, health stayed critical, no stop was safe, and `undelete` and `recover` failed for the whole cluster.
After the removal of a site and two more machines, nothing was rebuilt and every PUT got 503.

## Cause

A slot changes only after a fence, and the remaining drives were too few for one. Removed drives never return, so the wait had no end.

## Fix

A group also counts as fenced once every drive is fenced or removed. A stale writer could then reach only removed drives, whose contents are lost anyway.
Counting removed drives as fences beside absent ones was rejected on paper: a removed machine may still run, and acknowledge a stripe together with them.

## Test

`TestGroupThatLostSevenDrivesIsReassignedOnceAllAreRemoved`, `TestSixDrivesFenceAGroupOnlyThroughTheMapsOfTheirNodes`.

## Cost

Such a group still waits while one of its other drives is offline and not removed.
