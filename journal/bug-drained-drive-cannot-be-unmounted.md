# A running node kept a drained drive from being unmounted

## Found
By a model that reviewed the code, and then followed the runbook on real processes.

## Symptom
After `drain` and `safe-to-remove`, and also after `remove`, `umount` failed with "target is busy".

## Cause
The node held an open descriptor with `flock` on every configured directory, whatever the drive's state.

## Fix
It releases the lock of a data drive that has failed, or that is not active and has no slot. It takes the lock again when a working drive is at the path.

## Test
`TestDirectoryIsLockedOnlyWhileItIsInUse` and `TestNodeReleasesOnlyTheDirectoryOfADrainedDrive`.

## Cost
The lock no longer stops the start of another process that names such a drive. The drive's superblock still refuses another node.
