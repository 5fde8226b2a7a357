# The API tests failed when the machine was starved of CPU

## Found

By a CI run beside other loads.

## Symptom

`TestDeletedObjectIsRestored` read the previous content after a copy. Other tests of `test/s3` had failed with `range_overloaded`.

## Cause

With commits of seconds, a range refused writes with `SlowDown`. I first took that for correct, but it was [a bug of the limiter](bug-constant-commit-latency-was-an-overload.md).
That test did not check the status of its copy, so the cause of that one failure is inferred: with the check, 1,000 runs under load showed seven refused copies, and no wrong content.

## Fix

In 0.4.0 the tests' client repeated writes after `range_overloaded`, which hid the bug. It now repeats nothing, and the tests [run in virtual time](ci-on-a-busy-machine.md). The test checks the result of its copy.

## Test

`TestDeletedObjectIsRestored`

## Cost

None.
