# A restart of all replicas left a gap in the change log

## Found

By a model that audited recovery, in process and on real processes.

## Symptom

After a restart of all nodes, a recovery lost PUTs that were minutes old, and `undelete` missed deletions. Neither warned, unless the range had changed again.
The printed recovery point was the newest time of any range.

## Cause

Changes that were not yet archived were only in memory. A reader sees a gap only from a later link, and an idle range wrote none.

## Fix

From cluster version 5, every replica commits one record of the encoded changes with each apply batch, and deletes it once a leader has archived it.
A link carries the time of a confirmed read, an idle range writes one each minute, and the recovery point is the minimum over all keys.
If the records overflow their limit, the leader writes a link that shows the gap before it writes the checkpoint, and both commands print the interval.
Below version 5 a restart still causes a gap, and the leader writes such a link too.

Rejected without building them: the Raft log has commands, whose changes depend on rows that no longer exist; records on the leader alone are lost with one drive.

## Test

`TestRecoveryReportsTheGapOfARangeWithoutLaterChanges` and `TestUndeleteRestoresOrReportsDeletionsJustBeforeARestart`, which now require every object and no gap.
`TestOverflowOfTheChangeBufferHoldsTheRecoveryPoint` covers the limit. Two tests that used a restart to create a gap now remove the stored buffers instead.

## Cost

Each change is written twice to each replica's store, with no further sync. An idle store writes one stripe a minute. A purge waits until the records are archived.
The CPU cost was not measured.
