# A leader with a wrong time floor acknowledges a wrong date

**This bug is open.**

## Found

By a model that reviewed the journal. No fix was attempted.

## Symptom

If damage to its memory or store lowers the time floor of a leader, it acknowledges an unconditional PUT with an earlier date than the other replicas store.

## Cause

The digest that a peer confirms [covers neither the time floor nor the results of writers](cross-checks.md), so a wrong result can also apply a PUT twice on that replica.
By reading, nothing checks damage in memory to the buffers of a gateway, the cluster map or the state of Raft either.

## Test

`TestLeaderWithoutItsTimeFloorReportsNoEarlierDate` is expected to fail. It deletes the row of the floor on the leader. The other kinds of damage have no test.
