# A later Deny stopped no background job

## Found

A model that reviewed the journal. [An earlier fix](bug-jobs-bypassed-a-deny.md) had left it as a limit.

## Symptom

After a bucket policy denied everyone the reading of a prefix, an existing replication still copied its new objects to the target. An inventory still wrote into a bucket that denied it. Lifecycle rules and notifications continued too.

## Cause

The rights of a job were checked only when it was configured.

## What Amazon S3 does

From its User Guide, as stored in public repositories. Nothing was run against the service.

| Job | The guide | Here |
| --- | --- | --- |
| Lifecycle | "You can't use a bucket policy to prevent deletions or transitions by an S3 Lifecycle rule." | Unchanged |
| Notification | It requires a policy at the destination, and names no right in the bucket. | Unchanged |
| Inventory | No report arrives unless the destination's policy allows the write. It names no right in the source. | Fixed for the destination |
| Replication | "Replication fails if the bucket policy denies access to the replication role" | Fixed for reads |

## Fix

A job acts for the bucket's owner, so the rotation of the key that configured it still changes nothing. `policy.JobChecker` applies the `Deny` statements of the current bucket policy to each key.
A replication lists a denied key as failed, continues with the others, and copies it once the `Deny` is gone. An inventory fails with that error, and repeats.

Statements with a condition on the request are ignored. A job has no address and no TLS connection, so the usual `Deny` of other networks would otherwise stop every backup.
A `Deny` of listings stops no replication either, unlike on Amazon S3, because it would stop the whole backup, and the target gets only the names of the keys that it may read.

## Tests

`TestLaterDenyStopsTheReplicationOfItsKeys` and `TestLaterDenyAtTheDestinationStopsAnInventory` fail without the fix.

## Cost

Four evaluations for each copy from a bucket that has a policy. A cluster whose policy already has such a `Deny` stops copying those keys at the upgrade, and `admin jobs` lists them.
