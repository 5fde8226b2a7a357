# A late append reported intact shard files as damaged

## Found

By a model that tested the S3 interface: a run without faults logged that another program had modified a shard file. A model then reproduced a cause of that warning in a test.

## Symptom

A stripe was sent after its extent had failed over and was sealed. Ten intact slots were marked as missing.

## Cause

Each append names the last block that its drive has synced. That block belonged to an aborted stripe, so the seal's trim had removed it.

## Fix

Once its seal has started, the writer reports no damage for an append that named a block beyond the seal. The drive cannot tell that trim from a truncation, so its warning names both.

## Test

`TestAppendAfterTheTrimOfAbortedStripesReportsNoDamage`. It was not shown on real processes.

## Cost

Real damage that only such an append meets is left to the inventory and the scrubber.
