# A jump of one node's monotonic clock dated writes in the future

## Found
By a model that reviewed the final write times. It was never shown on real processes, because no fault can move the monotonic clock of one running process.

## Symptom
A gateway or an index leader carries the cluster time on its monotonic clock. After a jump, its writes until the next heartbeat raise the time floors of their ranges, and all later writes there get that date until a reset.

## Options
| Option | Verdict |
| --- | --- |
| Compare with the node's wall clock | Rejected. It usually jumps too, and one site's wall clocks must not matter. |
| Discard the node's time after a gap | Rejected. A paused node's time is the evidence from which a new control leader starts, and presigned reads need it. |
| **Store no time after a gap, until control confirms it** | Built. |

## Fix
A goroutine marks the process as running every 10 s. A gap of over a minute stays until a heartbeat brings the cluster time. Meanwhile `WaitForTime` waits, an index leader adds no time of its own, and a read closes no second.
A shorter jump leaves a floor under a minute ahead, which gives no wrong answer.

## Test
`TestTimeAfterAJumpOfTheMonotonicClockWaitsForControl`. It has a sleep without activity in place of the jump.

## Cost
A node that was paused for over a minute accepts no write until it reaches control. Each write reads the monotonic clock once more.

## What remains
After `time reset`, an overwrite has an earlier date than the version that a client has seen, so `If-Unmodified-Since` with that date passes.
The request is the same as that of a client which sends any later date and expects success, so no answer is right for both. ETag conditions are unaffected.
