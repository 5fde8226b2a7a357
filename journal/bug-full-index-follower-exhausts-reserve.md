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

## Test
`TestVoterWithAFullIndexDriveIsReplacedByASpareWithSpace`.

## Cost
One more field in a heartbeat, which release 0.3.0 ignores. Without a large enough spare in its site, a full follower can still exhaust its reserve.
That remains open: `TestFullIndexFollowerWithoutASpareStoresNoFurtherObjects`, marked as expected to fail, shows a follower that applies every PUT while its drive reports no free byte.
