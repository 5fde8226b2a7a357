# A low repair rate prevented a seal

## Found

By a model that tested the storage tier on real processes.

## Symptom

With `repair_bytes_per_second=256KiB`, the extent of a crashed gateway stayed open for good, so it was never repaired.

## Cause

The survey of a seal verifies 8 MiB per request in a repair class, and the timeout of 30 s included the wait for the rate. The next attempt started again at block 0. A whole seal also had a timeout of five minutes, which a large extent exceeds at any low rate.

## Fix

After 30 s, a request continues while a rate is set and its drive is online, for as long as 64 requests would take at that rate. The timeout of the whole seal is gone, because each step has its own.

## Test

`TestRecoverySealWaitsForALowRepairRate`

## Cost

The seal still obeys the rate, so it takes as long as one read of a shard. With a rate, a drive that hangs without failing can delay a seal for that longer time.
