# A delayed PUT kept the Last-Modified of the object that it replaced

## Found

A model that tested S3 clients.

## Symptom

A PUT whose gateway was cut off committed 3 s after another PUT of its key, and had the same `Last-Modified`. Caches got 304, and
`If-Range` joined two objects.

## Cause

The gateway reads the time before a commit that can take 10 s, and the range raised it only to its time floor.

## Fix

Before it proposes a write from an earlier second, the leader replaces the time by its own cluster time. Commands and replicas are
unchanged. Two alternatives were rejected on paper: a new time in each attempt misses a request that waits in a socket, and
raising late writes above the floor lets the floor run ahead under load.

That missed a write that stalls after its proposal, which a model showed with frozen drives, and a leader without the cluster time. Any time that is chosen
before a commit can be stale. The range therefore marks the time as provisional if the key may have had another object of that second, and no date condition matches it.
The gateway then confirms it in a second commit, which moves it to the next second if its own has ended.

The first version served provisional times, and `TestNullVersionsTagsAndDateConditionsAreLinearizable` failed: a version had two times, and got 412 for its own.
A read now waits for the second commit, or makes it.

| Rejected, without a measurement | Why |
| --- | --- |
| One second after the previous object | A hot key moves into the future. |
| Reads wait for proposed entries | Quorum reads do not see an entry that only the leader has. |
| The mark without a second commit | An object that was written twice in a second would never get 304, and always 412, for its own date. |
| A filter of recent keys in memory, in place of a read | Replicas that restarted could compute other rows. |

Release 0.5.0 replaced provisional times and their tests by [final write times](final-write-times.md).

## Test

`TestDelayedPutChangesLastModified`, `TestPutThatStallsAfterItsProposalChangesLastModified`, `TestDelayedPutChangesLastModifiedAtALeaderWithoutClusterTime`,
`TestEqualDateMatchesAnOverwriteOnlyOnceItsTimeIsConfirmed`.

## Cost

The leader decodes and encodes the row of each write that crosses a second on its way. Every replica, and not only the proposer, looks up the previous row of a PUT.
A second commit follows an overwrite within a second, a repeated attempt, and each write of a range that has deleted an object of the current second.
The write limit does not count it. A read of a key that is overwritten continuously takes up to eight index reads. It needs cluster version 5.
