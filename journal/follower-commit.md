# A commit that is answered in the gateway's site

## Problem

With 20 ms between sites, the mean commit took 45 ms, of a PUT whose floor is 42. Two thirds of all mutations go to a leader in another site: half a round trip there,
a round trip for the quorum, and half a round trip back. But the entry reaches the gateway's own site after one round trip, together with the news that the leader's site has it.

## Options

| Option | Verdict |
| --- | --- |
| Leaders beside the gateways | Every site writes to every range. |
| The voters acknowledge to the gateway | A commit is no result: the epoch floor, conditions and times need the rows. |
| The gateway sends the mutation through a local follower | The same messages, but a stalled follower then blocks the write and needs hedges. |
| The entry names the follower and the gateway, and the follower pushes the result | One message fewer. It changes the log's format, and the gateway needs a handler. Not built. |
| **The gateway also waits at a local follower, which subscribes to the voters' acknowledgments** | Built. The leader's path is unchanged and is the fallback, so no message is ever repeated. |

The follower subscribes to its own site and the leader's: six voters, of which five are a quorum. The leader's own sync waits for its next round, so it is usually the sixth.
It gives only results that the range has stored, because those hold for every attempt. The leader's response still ends the batch, and feeds the admission control.

## Safety

An acknowledgment is a copy of Raft's append response, so the follower commits only what a leader could on the same evidence. The restart protocol already allows for delayed responses.
A store with pins exchanges acknowledgments only with its pinned witnesses, as it does with leaders. That rule has no test of its own.

`followercommit` has an exhaustive model around its real code: up to four replicas, three terms and three entries, with a joint change of voters and a split. It visits 611,000 states in 4 s.

| Rule removed | Result |
| --- | --- |
| The entry is of the current term | A leader is elected without a committed entry, as in figure 8 of the Raft paper. |
| All acknowledgments are of that term | Also found. It needs a follower outside the later quorums, so three replicas showed nothing. |
| A majority of the outgoing voters | Found. Without that of the incoming voters, the model finds nothing: no follower commits past the entry that leaves the joint configuration. |
| No host command is unapplied | Found. |
| A leader's read waits for its log | A stale read with one entry and one term. |

The first bounds were too large for a test, at four terms and three entries. The last election is now only checked and not explored, and a follower's commits are memoized.

## What the wait of a leader's read costs

The entries that a read must wait for were sent before its heartbeats, so they are nearly always applied when those return. The leader therefore looks only then, and usually scans nothing.
If it has to, only the reads whose keys have an unapplied entry wait. The collector's reads have no key set and wait for all. Control has no follower commits and no such wait.
Quorum reads needed no change: they already wait for every entry that a quorum may have. Nor did cross-checks, whose peer first applies what the serving replica has.
In virtual time, the median read took 31.8 ms with the wait, and the cold step below recovered in 1.8 s with and without it.

## Result

Virtual time, 20 ms between sites, syncs of 0.3 ms, and three gateways that each offer 400 PUT/s in bursts and 200 reads of recent keys a second. Single runs; times are in ms.

| Leaders in the cell | Commit p50 / p99 | Read p50 | Envelopes/s | Syncs/s |
| --- | --- | --- | --- | --- |
| 1, before | 44 / 53 | 32 | 2,975 | 578 |
| 1 | 28 / 34 | 32 | 3,830 | 657 |
| 3, before | 45 / 53 | 31 | 3,105 | 1,282 |
| 3 | 28 / 34 | 31 | 5,605 | 1,766 |
| 9, before | 47 / 60 | 33 | 6,868 | 1,098 |
| 9 | 35 / 45 | 32 | 8,436 | 1,512 |
| 3, and batches of reads every 2 ms, not 8 | 27 / 35 | 28 | 5,588 | 1,778 |
| 3, that and rounds of 8 ms, not 12 | 26 / 31 | 26 | 7,610 | 2,178 |

With nine leaders, every voter holds its acknowledgments for its own round. The messages are a cost per round and not per PUT.

`scripts/benchmark-main-job` at 1,200 PUT/s, on 8 of the 32 cores of an idle machine, in three alternating runs. A DELETE is one commit, and a HEAD one read.

| | PUT p50 | PUT p99 | DELETE p50 | GET p50 | HEAD p50 | CPU µs per operation |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 105; 97; 97 | 158; 145; 137 | 53; 50; 50 | 37; 35; 35 | 37; 35; 35 | 3,242; 2,684; 2,717 |
| **Follower commits, and reads every 2 ms** | 85; 83; 85 | 118; 112; 116 | 33; 33; 33 | 33; 32; 32 | 32; 32; 31 | 2,710; 2,426; 2,352 |
| Those, and rounds of 8 ms | 87; 85; 85 | 170; 122; 112 | 33; 31; 30 | 31; 30; 29 | 30; 29; 29 | 3,311; 2,917; 2,957 |

More CPU time was expected, and none was measured. The order of the three was fixed, so part of the differences may be that of the position. Rounds of 8 ms gain 2 ms and were not kept.

## Many gateways

With 432 gateways a batch has about one mutation, so waiting at a follower adds two thirds to the requests of the stores. `TestColdStepFromManyGateways` requires a recovery within 2 s:

| | Recovery, s |
| --- | --- |
| Without follower commits | 1.8; 1.9 |
| With them | 2.3; 2.3 |
| A store declines above its target of 2,500 requests a second, and the gateway then pauses for 3 s | 2.3 |
| Also one cross-check per entry, not per command | 2.3 |
| **It declines above a quarter of its target** | 2.0, with other changes since; 1.9 at 30% |

A cell near its capacity therefore commits mostly at the old latency.
