# A minority with other replica IDs was never contradicted

## Found
By a model that tested the recovery from two histories on real processes.

## Symptom
Two sites were restored from snapshots without a witness. The stores of the third had been emptied and refilled three times since. When it returned with the lost writes,
health showed only `VOTER_DOWN` and `REPLICA_UNVERIFIED`. Deletions continued, and the group stayed at six voters.

## Cause
A replica compared histories only in a message for its own replica ID, or after a removal by a descriptor with a higher generation. Two histories issue both numbers independently.
The majority added the stores under IDs that the minority had already removed, and its descriptor seemed older.

## Fix
A replica that has had no leader for 5 s sends the successor request of a removed replica, which is addressed to a store. A verified replica that has a leader adds its last committed position
to the term history in its answer. The requester compares both as it does for a snapshot, if the cluster, group and incarnation are its own. Committed positions of one history never conflict,
so a stale, removed or re-added replica is not contradicted.

| Rejected | Reason |
| --- | --- |
| Comparing a snapshot offer for another replica ID | The majority offers nothing to a store that only the lost history has used. |
| Asking only the voters of the newest reported descriptor | The minority's own can have the highest generation. |

The majority is still the contradicted side if a descriptor of the minority has a higher generation and has removed its replicas. The group then stops with all its rows, and step 4 of the runbook restored the served history on real processes.
That was left as it is: a removed replica cannot tell whether the other side has a quorum, and stopping is the safe answer if it has. A group that only the lost history has split off is not compared;
its parent is. Two histories that each keep a leader, on disjoint voters, do not poll.
Since 0.6.0, [other nodes contradict the restored voters](asynchronous-witnesses.md) once they reach them (`TestRestoreFromBeforeAMoveCreatesNoLastingSecondHistory`).

## Test
`TestMinorityWithOtherReplicaIDsIsContradicted`, `TestRemovalOfTheMajorityByALostHistoryIsAContradictionAndDeletesNoRows` and `TestStaleReplicaWithoutLeaderIsNotContradicted`.

## Cost
About eight requests and answers every 5 s for each replica without a leader. The messages and fields are those of release 0.3.0, which answers without the position and so contradicts nothing.
