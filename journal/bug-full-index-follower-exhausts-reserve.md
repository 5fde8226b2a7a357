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

Without a spare, a follower that has been full for 1 minute and has used half its reserve sends no envelope while five other current voters have space. Its leaders treat it as dead.
Dropping only its appends was rejected: its leaders would never become idle, and would count on it for transfers and reads.

## Test
`TestVoterWithAFullIndexDriveIsReplacedByASpareWithSpace` and `TestFullIndexFollowerWithoutASpareStoresNoFurtherObjects`.

## Cost
One more field in a heartbeat and in a liveness heartbeat, which release 0.3.0 ignores. A suspended follower applies no deletions either, and accepts no snapshot until its reserve is free.
If it falls more than 64 MiB of log behind, it can vote but not acknowledge, and needs more space or an empty index directory. After each restart it follows for another minute.
