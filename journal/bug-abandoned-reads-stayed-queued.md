# Abandoned reads stayed in the queues of the drives

## Found

`TestReadsThatOverloadTheDrivesSucceedOrGetSlowDownInTime` failed 12 of 295 runs. A run of real processes showed the second bug below.

## Symptom and cause

1. [The earlier fix](bug-overloaded-reads-time-out.md) refused a GET after 4 s, but its request kept its position at the drive for 10 s. Once a queue exceeded 4 s, the drive
   executed only reads that nobody awaited, and the limiter's minimum rate kept the queue that long.
2. Cache hits counted as throughput of the drives. Beside one popular photo, the limiter therefore admitted far more than they serve, and 10 to 17% of other GETs succeeded even minutes after a burst.

## Options

The figures are the successful reads of the last 8 s in `TestReadsStillSucceedInALastingOverload`, in three runs each. It offers four times the capacity, without admission, and the drives could serve about 480.

| Option | Verdict |
| --- | --- |
| No cancellation | 36 to 38 |
| Cancel a read when its GET is refused, after 4 s | 6 to 12, which is worse. The queue then holds exactly 4 s, so each read starts just before its GET gives up, and waits another 1.6 s behind the 31 others at the device. |
| **Cancel after 2 s, and await a read that has started for another 2 s** | 123 to 134. The rest is lost where one of a record's two drives starts its read and the other does not. |
| A shorter RPC timeout in place of a message | Not built. The gateway learns of the overload only after it has sent the request, and a disconnected client needs the message anyway. |
| Cancellation in the RPC layer | Not built. Every call would pay for a table of its handlers. A read carries only a random ID, and a cancellation searches one queue. |
| Fail a cancelled read at once | Not built. Gateways recognize a stalled drive by its unanswered requests, and hedges would cancel them all. The drive answers when it next finishes an operation. |
| Report refused reads to the limiter | No measurable change (114 to 134 without). Kept, because the limiter otherwise sees nothing while no read completes. |

For the second bug, not counting the hits is not enough: admission would still charge for them, and refuse the popular photo like any other object. A cached object now bypasses admission too.

Successful GETs in the test that had failed, which requires 540:

| Offered | Before (2 runs) | Cancellation (16 runs) | Also the bypass (16 runs) |
| --- | --- | --- | --- |
| 2,100 | 934 to 974 | 1,015 to 1,121 | 1,326 to 1,389 |
| 4,800 | 909 to 1,028 | 1,131 to 1,222 | 2,276 to 2,360 |

With both changes it passed 300 of 300 runs on a busy machine, with at least 1,310 and 2,231 successes, and no GET above 3.9 s.

On real processes with 20 ms per drive operation, a burst from 90 to 810 GET/s for 20 s, and 400 GET/s of one cached photo: every GET of the photo succeeded.
Of the others, 1,807 of 1,809 succeeded in the 20 s after the burst, and then all, with a p99 of 110 ms.

## Still open

The limiter counts bytes, and admits at least 1 MB/s, which is 250 reads of 4 KB. Below that rate only the cancellation bounds an overload.

## Test

`internal/extent/abandoned_reads_test.go`, `TestCancelledReadsFailOnceTheDriveMakesProgress` and `TestCachedObjectNeitherHidesNorSharesAnOverloadOfTheDrives`

## Cost

Nine bytes in each read request, and one message for each abandoned read. In an overload, a GET whose drive would have started it after more than 2 s is refused.
