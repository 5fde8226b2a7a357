# A leader without the cluster time dated deletions by its own clock

## Found

By a model that read the code. A test on an in-process cluster confirmed that such a leader accepts deletions.

## Symptom

After a restart without control, or with sites whose clocks disagree, a deletion entered the change log with the leader's wall clock. `undelete` selects by that time.

## Cause

The cluster time falls back to the local clock while it is unknown, and an unversioned deletion needs no time at its gateway.

## Fix

Such a leader refuses deletions, which get `SlowDown`.

## Test

`TestDeletionWaitsForClusterTime`.

## Cost

A range whose leader has restarted during an outage of control deletes nothing until control returns, or another replica leads.
