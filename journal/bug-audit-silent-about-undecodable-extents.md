# The audit was silent about extents that have a row but no files

## Found

By a model that tested the open suspicions of earlier checks.

## Symptom

After a recovery, `admin audit` printed 0 dangling entries while an object was unreadable. `admin damaged` listed it.

## Cause

The audit compares the index with the extent table, and a recovered table can have the row of a deleted extent.

## Fix

It also prints the number of extents that may be undecodable, and the runbook runs `damaged`. Both see an extent once the inventory of its group has marked the missing files.
Its exit status is unchanged, because such an extent may have no referenced record.

## Test

`TestRecoveryFromBeforeTheQuarantineLeavesNoUnreportedDanglingEntry`

## Cost

One more survey of the cluster for each audit.
