# A full index stays full after its objects are deleted during a site outage

**This bug is open.**

## Found

By a model that tested the limits of release 0.5.0 on real processes. No fix was attempted.

## Symptom

A client fills the index, and deletes every object while one site is paused or stopped. After the return of that site, PUTs still get `index_full`.

## Cause

1. If the deletions exceed the retained Raft log, the returning voters need a snapshot. A store that is low on space refuses every snapshot (`addSnapshotSession`), also an empty one that would replace all its rows.
2. Otherwise they apply the deletions, which enlarge their stores at first. Pebble flushes and compacts only as writes arrive, `measureSpace` starts neither, and the full range refuses the PUTs that would.

## Test

`TestFullVotersCatchUpWithDeletions` and `TestIndexThatIsEmptiedDuringASiteOutageAcceptsPuts` are expected to fail. The first passed on drives with space, and the second without the outage, in one run each.
In a run of the second, the returned stores took 4.3 to 7.1 MB, and 3.7 MB before the deletions. Its mark allows a pass, because those sizes depend on the timing of compactions.
