# A read of a hot key returned a provisional time

## Found

By a model that traced the [differing times of copies](bug-copy-of-a-hot-key-reported-its-provisional-time.md).

## Symptom

Without faults, two reads of one object returned `Last-Modified` values that were a second apart.

## Cause

Most objects of a hot key are replaced before their confirmation. After eight provisional times, a read returned the last, which a confirmation could then move.

## Fix

A read returns an object that it has found within the object's second, if the successor has a provisional time of that second. Its commit did not stall, and the floor stayed in that second, so its time is final.
After 16 index reads without a final time, it gets `SlowDown`.

The first attempt returned such an object still marked as provisional, so date conditions got a wrong 412: `TestNullVersionsTagsAndDateConditionsAreLinearizable` failed 17 of 30 runs. It now passes 50 of 50.
The second took a second that is ahead of the cluster time for the present one. After a step back, a model that tested it got the date of an idle predecessor as final, and a wrong 206 for `If-Range`.
That remains open in the one second in which the time reaches such a floor, because only the leader knows the floor's age.

## Test

`TestReadsOfAHotKeyReturnFinalTimes`, `TestReadsOfAHotKeyRepeatNoDateWhileTheFloorIsAhead`. `TestReadsOfAHotKeyRepeatNoDateWhenTheTimeReachesTheFloor` is expected to fail. On real processes, with 40 ms between sites and a write every 30 ms, 8 of 141 objects had two dates before the fix, and none of 333 after it.

## Cost

A key that is overwritten continuously is unreadable while its commits take about a second or more, or while its range is dated ahead after a step back. In that run, on a saturated machine, 2 of 2,719 reads and 9 of 586 writes got `SlowDown`.
With 2 ms between sites and a write every 5 ms, none of 630 reads did.
