# A recovery restored a deleted recovery extent as sealed

## Found

By a model that examined the unrecoverable stripes of simulation seed 727055.

## Symptom

After a recovery of control, health showed `DATA_UNRECOVERABLE` for a recovery extent that had been deleted just before the loss.

## Cause

The minimum quarantine of 10 s applied only to object extents. With a shorter `quarantine_period`, the files were gone before the log had the start of the quarantine.

## Fix

The minimum applies to every extent. The simulation also could not tell such a report from a real loss, because no index row refers to a recovery extent.
It now learns from the drives which of those stripes were durable, and fails if one is reported as unrecoverable.

## Test

`TestRecoveryDoesNotRestoreDeletedRecoveryExtentAsSealed` and `TestLostStripeCheckFindsLostRecoveryExtent`.

## Cost

With a `quarantine_period` below 10 s, recovery extents stay up to 10 s longer.
