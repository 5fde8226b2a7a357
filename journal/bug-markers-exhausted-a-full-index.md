# Delete markers exhausted a full index, and stopped the cluster

## Found
By a model that tested the limits, and one that tested the index.

## Symptom
`INDEX_FULL` advised deleting objects. In a versioned bucket with 80,000 keys of 1,000 bytes, doing so used the reserve of all nine voters.
The index and control stores then failed with ENOSPC, and nothing could be read or deleted. Separately, an idle range accepted PUTs while two of its voters were full.

## Cause
The refusal named four kinds of mutation. A DELETE in a versioned bucket adds a marker, a history row and lookup rows, and tags, locks, self-copies and completions add bytes too.
Whether a range was full was a flag of its volatile state, which started as false and was dropped after 30 s without a request.

## Fix
`growthByKind` classifies every kind, and a kind without an entry counts as growing. One callback of the range's admission refuses what grows the store, and sets the status.
The store surveys the space of its peers once per tick, and each proposal compares that survey with its range's voters, so no range has state of its own.

- A lifecycle rule always sends a marker, because the marker carries its time. Omitting it in unversioned buckets was considered and dropped, since the event would lose that time. The leader reads the versioning from its map instead.
- A pass of the lifecycle rules ended at its first error. With refused markers it would never have reached the expiries that free space, so it now continues, and fails at its end.
- The release of a legal hold stays allowed, because a deletion needs it. It adds at most three bytes to a row.

## Test
`TestGrowthOfEveryKindOfMutationIsClassified` fails for a new kind. `TestFullIndexRefusesWhatAddsToItAndAcceptsPermanentDeletions`, `TestFullIndexRefusesSelfCopiesAndExpiresUnversionedObjects`,
`TestRulesFreeAFullIndexThatRefusesTheirMarkers` and `TestIdleRangeWithTwoFullVotersRefusesItsFirstPut` failed before the fix. Both original cases pass on real processes.

## Cost
On a full index, a DELETE without a version ID in a versioned bucket gets `SlowDown`, and so do tags, retentions, self-copies and completions. A proposal reads one more pointer.
