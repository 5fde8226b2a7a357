# A new cluster appeared to have missed its erasure period

## Found
By a model that tested the operator's tools.

## Symptom
`erase status` said that objects deleted 30 days ago may remain in every index store, and exited with 2.

## Cause
A store proved an erasure only by its first purge, after about 24 days. Locations that had not reported yet got the same heading as late ones.

## Fix
A store records that it has started empty. That counts for `erasure_period`, but not for a request, because its first snapshots can carry recent deletions. Without a request or a late location, the heading says that the locations have yet to confirm.

The first version wrote the record in the first round of collection. On real processes, three nodes that were killed in their first minute stayed in the list, so it is now written within half a second.
Trusting every store's start time would have vouched for the stores of releases without erasure. A purge at the start would have compacted all of those at once. Neither was built.

## Test
`TestCreationOfAStoreCountsForThePeriodButNotForARequest` and `TestNewClusterIsErasedAndListsAReplacedIndexDrive`.

## Cost
A field in the store from cluster version 7 on. A store from an earlier release stays listed until its first purge, and every location until its first examination after a start.
