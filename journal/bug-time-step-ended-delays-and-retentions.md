# A step of the cluster time ended the deletion delay and the feed's retention

## Found

By a model that reviewed the code. After a step of 14 minutes, the backup lost a copy whose deletion was seconds old, and the feed its events.

## Cause

Quarantines and lifecycle rules discounted steps, each with its own subtraction. The replication, the feed and inventories used the plain time.

## Fix

`ClockHistory.HasElapsed` is the one comparison, also for quarantines, set-aside stores and uploads. Lifecycle rules round to days, and use the same discount.

## Test

`TestStepOfTimeEndsNoDeletionDelay`, `TestStepOfTimeExpiresNoEvent` and a new step of `TestInventoryHasEachVersionOnceAndExpires` failed before the fix. That test had simulated 14 days by a step; it now also advances the elapsed time.

## Cost

After a step, these deletions come up to two minutes later than the elapsed time requires.
