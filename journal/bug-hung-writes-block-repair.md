# A drive with hung writes blocked the rebuild of other drives

## Found

A model that tested disk faults on real processes.

## Symptom

One drive was frozen with `fsfreeze`, and two others were destroyed. They were not rebuilt in 150 s, and a site's outage then made
an object unreadable.

## Cause

Any completed operation, such as a read, reset the count of stalled checks, so the drive never failed. An extent has one repair
task at a time, and the task for the frozen drive waited for its timeout of 30 minutes.

## Fix

Each modification counts the checks that it outlasts. One that hangs makes the drive slow after 6 s, and failed after 2 minutes.
The maintainer cancels a task whose destination is offline.

Rejected without a build: a short timeout on repair writes. Under a low `repair_bytes_per_second`, sound rebuilds would time out
and start over.

## Test

`TestHungWriteFailsDriveWhoseReadsComplete`, `TestHungDestinationBlocksOtherSlotsOnlyUntilItFails`.

## Cost

The other slots of an extent can still wait for those 2 minutes.
