# One hung drive blocked the rollback check, and every PUT

## Found

By a model that tested the fixes of `recover` and `attest` on real processes.

## Symptom

Two sites restarted without the third, and one data drive hung. No PUT succeeded for 143 s, when the test ended.

## Cause

After a restart of all voters, control allocates nothing until it has listed enough online drives. A node found the requested drive by reading the superblocks of all its directories in turn, so one hung drive hid the others, which stayed online.

## Fix

The node probes its directories concurrently, and answers once one matches. Requests share the probe of a directory, so a hung drive blocks one thread. The check still waits without a bound for an online drive that cannot be listed.

## Test

`TestHungDriveDoesNotDelayTheInventoryOfAnother`.

## Cost

None.
