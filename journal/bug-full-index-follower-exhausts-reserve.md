# A follower with a full index drive exhausted its reserve beside an idle spare

## Found
By a model that reviewed the documented limits. A model that tested the index found that control also chose a full spare.

## Symptom
Ranges accept PUTs while five voters have space, so up to four full followers kept growing until their stores failed.

## Cause
Control chose and replaced voters without knowing the space of index drives.

## Fix
Heartbeats report that space. A spare without any is not chosen. A voter that has been full for 1 minute is replaced by a spare with 1.25 times the size of its stores available.
Refusing PUTs earlier was rejected: one full drive would stop all writes of its cell.

An attempt for cells without a spare, `9741abf`, suspended such a follower while five other voters had space. It was reverted, because a model that tested it stopped all reads in two ways.
A suspended follower soon needs a snapshot, which it has no space for, so two of them and a site outage left no quorum. Three in one site did not resume when the link between the other sites failed.
Suspending at most one was not tried: with a site and a drive gone, that follower is still needed.
Without a spare, each PUT must be stored by that follower, withheld from it, or refused. Withholding loses its vote earlier than a full drive does, and refusing breaks the promise that five voters with space suffice.

That promise was then given up. One full follower is the drive failure that a range tolerates beside a site, but four were not: with them gone, any further failure stopped reads.
A range now refuses PUTs from its second full voter on. Counting only live voters would let followers fill and fail one after another, so a silent store counts with its last report.

## Test
`TestVoterWithAFullIndexDriveIsReplacedByASpareWithSpace`, `TestPutsAreRefusedFromTheSecondFullIndexDriveOn`, `TestFullIndexDriveWhoseStoreHasStoppedStillCounts`.
The second replaces the tests that four full voters accept PUTs, and that the first one stores none.

## Cost
One more field in a heartbeat. Two full drives of a cell stop its PUTs until a spare replaces one, after at least a minute. Without a large enough spare in its site, the first can still exhaust its reserve.
A leader that has restarted since does not know why that store is silent.
