# A removed replica never retired if its peers had new stores

## Found
By a model that tested the index on real processes.

## Symptom
A voter was replaced while it was down, and the index drives of its eight peers were then replaced in turn.
After its return it kept its rows, and health stayed at `REPLICA_UNVERIFIED`.

## Cause
A restarted replica polled only the stores that its own descriptor names. Their nodes held the current descriptor in new stores, and were never asked.

## Fix
The term poll asks each member's node, whatever store it has. A store that knows of the removal answers with the descriptor, as it did before.
An empty one answers with a request for a snapshot, which the history poll counts as agreement. That answer now counts only from the member's own store.

## Test
`TestRemovedReplicaRetiresAfterAllItsPeersHaveNewStores`, and `TestEmptyStoresOfFormerVotersVerifyNoReplica` for the second rule.

## Cost
None. A replica still waits if no node of its descriptor has a replica or a tombstone of the group.
