# The list of drives to wipe named live drives

## Found
By a model that tested the operator's tools.

## Symptom
On 12 processes of 0.5.0, after a data drive and an index drive of one node were replaced, `erase status` said to wipe `NODE:PATH`, where the new drive was in use. It did not list the old index drive.

## Cause
A removed drive was named by its last path. The map had no record of a node's index stores.

## Fix
A drive whose path another drive has taken, on the same machine, is named only by its ID and its former node. That also applies to a failed drive among the remaining locations.
Heartbeats carry the ID of the index store, and control counts its changes in the node's row. A store that the node has set aside in place is not counted, because the node erases it.
The store of a node that has lost the index role is listed too. A count and the last time were chosen over a list, which a directory that is emptied at every start would grow without bound.

## Test
`TestErasureNamesNoPathThatAnotherDriveHasTaken`, `TestErasureListsFormerIndexStores`, `TestMapCountsReplacedIndexStores` and `TestNewClusterIsErasedAndListsAReplacedIndexDrive`. The case on real processes was repeated.

## Cost
A field of the map from cluster version 7 on, and one change of each index node's row. Replacements before that version are unknown. The list never shrinks, because the cluster cannot know what has been wiped.
