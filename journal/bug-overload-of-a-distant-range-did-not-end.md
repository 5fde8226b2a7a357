# The overload of a distant range did not end

## Found

`TestGrowingCommitLatencyIsRefused` at 350 ms between sites committed 893 to 1,128 PUT/s in 13 runs, on links that carry 1,130, and requires 847. I traced the
mean and the constant part of each gateway's [latency filter](bug-constant-commit-latency-was-an-overload.md) in the slow runs. All figures are in virtual time.

## Cause

A store reports at most 1 ms for each mutation in its backlog. Below 1,000 PUT/s, the report is thus the rate times the latency, and falls with every refusal although nothing
queues. The limiter holds it at 290 ms, which is 805 PUT/s at a latency of 360 ms. The filter takes that for the queue that the limiter maintains, and never learns it.
A run escaped only if its rate happened to stay steady above that level for four windows.

That is a defect of the system too. With 1,000 PUT/s offered, 5 of 6 runs still refused 7 to 24% of them, 8 s after a slow link had recovered.

The filter also erred upward. At this distance the limiter's queue varies by more than the 20 ms that the filter allows, so the constant part rose in steps, to 844 ms in one trace.
The queue then reached the leader's window, whose refusals make the gateways' windows oscillate.

## Each change

| Changes, cumulative | Runs | PUT/s | Mean latency, ms | Failures |
| --- | --- | --- | --- | --- |
| None | 25 | 893 to 1,128 | 655 to 932 | 0 |
| The delay is at most the excess of the gateway's own measurement over 9/8 of its fastest attempt | 26 | 766 to 1,172 | 678 to 1,803 | 4 |
| Only within 10 s of an overload, and a new queue then begins the next one after 0.5 s, not 3 | 24 | 1,028 to 1,128 | 715 to 1,400 | not counted; one run at the limit |
| **The constant part does not rise within those 10 s** | 24 | 1,100 to 1,112 | 680 to 724 | 0 |

The first change alone ends the overload in 6 of 6 runs of the new test. But it postponed the first onset by a second, and at 105% of the capacity every overload ended early,
and the next one came after the leader's window was full.

A minimum cannot rise in steps, as the minimum of a sliding window would. It counts only once an attempt has met the target, so the first samples of a burst cannot set it.

## Not built

- A second field with the uncapped latency. The gateway's own measurement needs no change of the protocol.
- The filter learns its constant part from the uncapped latency. A range with a low capacity has a real queue of a second at the limiter's target, which would be learned too.

## What remains

If the round trip rises above 290 ms during an overload or within 10 s of one, the fastest attempt is obsolete. By the arithmetic above, the range can then be held to a backlog of 290
mutations until less is offered. I did not run that case.

## Test

`TestOverloadOfADistantRangeEndsWithItsCause`.
