# A split or an election after a fork made `recover` mix both histories

## Found

By a model that tested the choice between two histories.

## Symptom

After one restore from snapshots under load, `recover` warned and restored 20 keys of the wrong history. In another run it never returned.

## Cause

A successor of the served history wrote to a log extent that was older than its predecessor's. It therefore seemed to continue the discarded history, and an ambiguous verdict discards nothing.
The mixed rows of one key then failed every read of its references, which the list of unindexed uploads repeated without a timeout.

## Fix

Predecessors are chosen by their start time alone, and one whose links end exactly where those of the successor start excludes the other histories.
The index reads for one extent have a timeout, after which it counts as not scanned.

That fix is partial, as a second tester showed. Under load, a child's first link starts inside the chain of its parent, and without load both histories can end at one position. The verdict is then still ambiguous:
`recover` warned, and up to 150 keys were wrong. Not yet tried: the first leadership of a child cannot be a return of voters, so its predecessor is the latest candidate.
The rule for exact links can also discard the served history, if only the other one ends at that position. A unit test shows that. The rule was kept, because that case mixed the histories before.

## Test

`TestJudgeForks`, `TestListingOfUnindexedUploadsSkipsExtentsWhoseKeysCannotBeRead`. `TestSplitUnderLoadAfterAForkIsNotAmbiguous` and `TestRepeatedLinkDiscardsNoServedLeadership` are expected to fail.

## Cost

None.
