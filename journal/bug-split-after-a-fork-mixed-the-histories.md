# A split or an election after a fork made `recover` mix both histories

## Found

By a model that tested the choice between two histories.

## Symptom

After one restore from snapshots under load, `recover` warned and restored 20 keys of the wrong history. In another run it never returned.

## Cause

A successor of the served history wrote to a log extent that was older than its predecessor's. It therefore seemed to continue the discarded history, and an ambiguous verdict discards nothing.
The mixed rows of one key then failed every read of its references, which the list of unindexed uploads repeated without a timeout.

## Fix

The index reads for one extent have a timeout, after which it counts as not scanned.

A first fix chose the predecessor whose links end exactly where those of the successor start. Under load, a child's first link starts inside the chain of its parent, and without load both histories
can end at one position, so up to 150 keys were still wrong. By a coincidence of positions, that rule could also discard the served history. Positions cannot identify a history, so all rules on the ends of links were deleted.
A leadership now [lists its preceding terms](bug-fork-rules-guessed-from-positions.md), and a child inherits those of its parent.

Each child of a split logs the pending batches of its parent whole. A node dropped the truncations of the ranges that it did not restore, and so replayed a discarded sibling's batch. It now keeps them.

## Test

`TestSplitUnderLoadAfterAForkIsNotAmbiguous`, `TestRepeatedLinkDiscardsNoServedLeadership`, `TestBatchThatADiscardedSiblingHasLoggedIsRemoved`, `TestListingOfUnindexedUploadsSkipsExtentsWhoseKeysCannotBeRead`.

## Cost

After a fork of any range, every restoring node reads the log twice.
