# A diverged replica served for another period if its verdict was lost

## Found
By a model that reviewed the documented limits.

## Symptom
A consistency check found a wrong row, but the replica kept serving it until the check of the next `audit_period`.

## Cause
The verdict was sent once. A check also counted as done once a replica had computed its digest, even if no verdict followed.

## Fix
A replica without a verdict repeats its digest every 5 s, to each member in turn, and any member that has the verdict answers.
Only a check with a verdict counts, so the leader repeats a failed one at its next poll.

## Test
`TestDivergedReplicaAsksForALostVerdict` and `TestCheckWithoutAVerdictLeavesTheGroupDue`.

## Cost
A due group in which no majority agrees is scanned again at each poll, which is once a minute by default.

A wrong row with valid checksums is still served, and copied by snapshots, until a check finds it. Only a comparison in every read would prevent that.
A replica that restarts before its verdict arrives waits for the next period.
