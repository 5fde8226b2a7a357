# A jump of one node's monotonic clock dated writes in the future

## Found
By a model that reviewed the final write times. No fault can move the monotonic clock of one running process, so it was never shown on an unchanged binary.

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

Nine processes were built with a copy of Go's `time` package that moves the monotonic clock of one node an hour ahead, under four writers. The product's code was unchanged. Each cell is one run.

| The node that jumps | Lead of a later write's date, before the fix | After it |
| --- | --- | --- |
| Leads no group | 3,585 s | None |
| Was offered every leadership | 3,588 s | None |

That run also showed a case that the fix had missed: until its next heartbeat, the node refused 8 valid requests with status 403. A signature, URL, form or session that fails only by an unconfirmed time now gets `SlowDown`
(`TestExpiryByAnUnconfirmedTimeGetsSlowDown`).

## Cost
A node that was paused for over a minute accepts no write until it reaches control. Each write reads the monotonic clock once more.

## What remains
After `time reset`, an overwrite has an earlier date than the version that a client has seen, so `If-Unmodified-Since` with that date passes.
The request is the same as that of a client which sends any later date and expects success, so no answer is right for both. ETag conditions are unaffected.
