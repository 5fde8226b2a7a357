# A start of a damaged store could deadlock on virtual time

## Found

By CI, in `TestStoreWithDamagedFilesHasNoMissingRow` under the race detector.

## Symptom

The test hung without using the CPU.

## Cause

After a failed background job, a start [waits 10 ms](bug-first-start-repeats-a-flush.md) while it holds Pebble's mutex. Virtual time does not advance while another goroutine waits for a mutex, so that wait never ended. Real processes are not affected.

## Fix

The wait is a system call, which always takes real time.

## Test

`TestRetryDelayOfAStartNeedsNoVirtualTime`

## Cost

None.
