# A recovery did not report a log that had stalled

## Found

By a model that checked the argument of [what a recovery cannot know](recovery-limits.md).

## Symptom

The change log stalled while the cluster served, and all metadata was then lost. `recover` printed an old recovery point, but no warning, and exited with 0. A lost deletion or lock appeared in no list.

## Cause

A gap shows only through a later link. A log that has stalled ends like that of a range which has lost its quorum, and which has acknowledged nothing since.

## Fix

| Option | Verdict |
| --- | --- |
| Warn if the recovery point is old, or other logs or unindexed records are much newer | Rejected on paper. All three hold in an ordinary recovery of one cell, an hour after its loss, in which nothing but the last seconds is missing. |
| Control records the lags that it hears | Rejected on paper. Its own log stalls for the same causes, and its absence is one of them. |
| The leader records the stall in empty files on the data drives | Chosen. They need no block, no extent and no map. |

Once a change has been outside the log for 10 s, its leader sends the time of that change to up to four storage nodes of each site, and repeats that until two nodes in each of two sites have it. A drive keeps only the newest time.
`recover` warns, and exits with 2, if such a time is not before its recovery point.

## Test

`TestRecoveryReportsALogThatHadStalled`. It also requires that a stall which has ended gives no warning.

## Cost

A current log costs nothing. The record names no range, because a span can contain a key that must be erasable. So the warning also appears if another range was late, or for up to a minute after a stall, until every idle range has a later link.
A leader that reaches no data drive can record nothing. The records need cluster version 7.
