# Five voters that never restarted could not serve a child range

## Found
By a model that tested lagging members in the in-process cluster.

## Symptom
A voter missed a split, and needed snapshots. After the loss of a site and one index drive, reads of the child stopped until `attest`.

## Cause
Every replica that a snapshot creates started unconfirmed, because a rolled-back store may have held it before. It needs five other confirmed voters to rejoin, and only four were left.

## Fix
The store remembers the spans that its confirmed replicas had in this run. A group that starts strictly inside one was created during the run,
so no earlier run can have voted in it. Its replica starts confirmed, as it would have by applying the split, unless the store has a tombstone of it.

## Test
`TestFiveVotersThatNeverRestartedServeAChildRange`. `TestChildFromSnapshotIsUnconfirmedOnStoreFromBeforeTheSplit` checks that a restarted store gains nothing.

## Cost
One descriptor in memory for each group that the run has replaced or removed.
