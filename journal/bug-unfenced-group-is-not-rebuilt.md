# A group that could not be fenced was not rebuilt

## Found

A model that ran fault schedules on real processes.

## Symptom

With a site down, and two machines of a 6+6 group in another site, its extents stayed readable at margin 0. They were not rebuilt
until the site or one machine returned.

## Cause

A slot changes only after a fence. The six absent drives and one that is rolled back could still acknowledge a two-site stripe, so
the six online drives were no fence.

## Fix

A node also rejects appends below the generation in its map, and reads the committed map before it opens a drive. A rollback of a drive
does not undo that. If the online drives are too few for an ordinary fence but can rebuild the group, each node answers only once its map has
the generation, and the fence then needs no spare drive. Open extents are sealed by the usual rules, at first provisionally. It needs cluster version 5.

Two options were rejected on paper:

- Omitting the fence for a group without open extents leaves every group with a gateway's spare extent as it is.
- Changing slots while the group stays unfenced needs a new state of groups, and seals no open extent.

The same map now holds a group fence if the superblock cannot grow because another program has filled the drive. The fence of
a single extent still fails on such a drive, which the sealer then treats as unreachable.

## Test

`TestTwoMachinesOfOneSiteAreRebuiltDuringOutageOfAnother`, `TestOpenExtentIsRebuiltWithoutASiteAndTwoMachines`,
`TestSixDrivesFenceAGroupOnlyThroughTheMapsOfTheirNodes`, `TestFenceInMapSurvivesARollbackOfTheDrive`, `TestGroupFenceNeedsNoSpace`.

## Cost

Such a fence can cost each node a read of the map. It would not survive a machine that resumes from a snapshot of both its memory and its
drives, during the same outage and while a stale writer reaches all six absent drives.
