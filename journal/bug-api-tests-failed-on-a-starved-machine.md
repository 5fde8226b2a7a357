# The API tests failed when the machine was starved of CPU

## Found

By a CI run beside other loads.

## Symptom

`TestDeletedObjectIsRestored` read the previous content after a copy. Other tests of `test/s3` had failed with `range_overloaded`.

## Cause

With commits of seconds, a range refuses writes with `SlowDown`, as documented. The tests' client, unlike an SDK, did not repeat them.
That test did not check the status of its copy, so the cause of that one failure is inferred: with the check, 1,000 runs under load showed seven refused copies, and no wrong content.

## Fix

The client repeats only writes, and only after `range_overloaded`, for at most 100 attempts. The test checks the result of its copy. `test/overload` and `test/faults` check when the cluster may refuse.

## Test

`TestDeletedObjectIsRestored`

## Cost

None.
