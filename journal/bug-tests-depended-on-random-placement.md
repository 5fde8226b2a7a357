# Two tests of lost moves depended on random placement

## Found

By a model that repeated the new tests to find intermittent failures.

## Symptom

- `TestAcceptedLossKeepsMovedObjectsWhoseSourceFilesArePartlyDeleted` failed 2 of 3 runs with "no group has two extents with objects".
- `TestAcceptedLossReadsObjectsThatWereMovedFromDisconnectedDrives` failed 10 of 300 runs with "7 of the 12 drives of placement group 3 answer", or a similar refusal.

## Cause

The tests were wrong. The first needs two extents in one of 18 groups, but its nine gateways kept one extent each for all 100 objects.

The second disconnects six drives in three sites. In 22 of 300 layouts, that also made another group undecodable. If that group has no files,
no move of it is restored, and the recovery refuses, because it cannot exclude that the drives hold recovery extents.

## Fix

The first test gives each object its own extent. The second writes objects until one is in a group
whose six drives no other group needs, and reads all of them. The faults and assertions are unchanged.

## Test

The second passed all 27 runs whose first object was in an unsuitable group, and fails if logged moves are ignored.

## Cost

None.
