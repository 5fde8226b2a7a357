# Each request during DeleteBucket visited every range

## Problem

At 56,000 ranges DeleteBucket takes 10 s, and each of its command passes about 100 s of CPU time. Reading the code with these numbers
showed two paths on which every concurrent request starts such a pass of its own:

1. A mutation that has waited 1.5 s for a closing marker proposed a decision, and copied the winner to every range.
   It also failed if any of those ranges was unavailable, although its own was open again.
2. A request that found the bucket deleted in the index, but not yet in control, assumed that the deleter had crashed,
   and ran DeleteBucket itself.

No response was wrong, but the stores also serve other buckets.

## Options

Real processes on 4 processors of a busy machine, 6,000 ranges, and 24 PUTs through four gateways that start during the deletion.
There is one run of each, so the first two rows do not differ measurably.

| Code | DeleteBucket | CPU time | The PUTs |
| --- | --- | --- | --- |
| Before | 16.0 s | 53 s | 19 `SlowDown` and 5 `InternalError`, after 10 s |
| A mutation copies the decision only to its own range, and a gateway's requests share one completion | 18.6 s | 61 s | 24 `SlowDown`, after 10 s |
| The completion also waits 5 s for the deleter | 8.8 s | 34 s | 24 `NoSuchBucket`, after 7.5 s |

The guess that sharing would suffice was wrong: four gateways and the deleter still made five passes.

A range can now keep a closing marker after its attempt has ended. A mutation that finds one reads the first range at once,
so only the first mutation after a deleter's crash waits 1.5 s.

Marking the bucket deleted in control without the pass was rejected. The name could then be reused while a range that lacks the decision
still answers `NoSuchKey` to a gateway with an old map.

## Cost, and what remains

After a deleter's crash between the decision and control, the first requests for that bucket wait 5 s longer.
If the deleter's last pass takes more than 5 s, each gateway with a request still starts one pass.
