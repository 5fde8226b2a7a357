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
| **The gateway also waits at a local follower, which subscribes to the voters' acknowledgments** | Built. The leader's path is unchanged and is the fallback, so no message is ever repeated. The request per batch has since become [a subscription](#subscriptions). |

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

That limit was wrong: at [full size](where-the-time-goes.md) followers answered 144 of 78,000 commits a second, on index machines that were half idle.

## Subscriptions

A leader at full size receives about 1,900 batches a second, of 1.2 mutations each, so its own load was three times the limit. What the limit guarded against was a second
request for each batch: a packet in the store's receive queue, a goroutine, two timers, and a cross-check for each entry. A gateway now subscribes for 2 s, and renews all its ranges at a follower with one message a second.
That is 52 requests a second for each store in place of 1,250. The follower's apply worker publishes each command's results. Like the leader, it asks a peer only for a new
[admission state](cross-checks.md#the-admission-state), or for a result that depends on rows. It stops only while it is overloaded as a leader, at 3,750 requests a second. The rules of the commit are unchanged.

| `TestColdStepFromManyGateways`, with the short rounds below | Recovery, s |
| --- | --- |
| Before, with the limit and long rounds | 2.1 |
| No subscriptions | 2.0 |
| Results as one-way messages, on connections that the stores dial | 2.6; 2.5; 2.6 |
| As updates on the gateway's own connection | 2.5; 2.5; and 2.4; 2.4 with long rounds |
| **Also no subscription for a retry, or while commits take three times as long as the fastest** | 2.0; 2.0 |

I blamed the handshakes and pongs of the new connections first. The cause was the subscriptions themselves: a split makes each of 432 gateways subscribe to 12 new ranges, just when the stores have a backlog.
The updates were kept, because they need no second connection, no handler in the gateway and no check of the sender. The model charges a store only for what it receives, so it does not show the cost of sending them.

Later runs took 2.0 to 2.1 s, and failed. The stores' queues held another optional request: the peeks of reads. A gateway suspended them only once its window was congested, and one of 432 gateways sends too few batches for that.

| The same test | Recovery, s |
| --- | --- |
| Unchanged | 2.1; 2.1; and 2.0 with a step of 3 s |
| No cross-checks of commits, as a diagnosis, with a step of 3 s | 2.0 |
| No peeks while the last commit took three times as long as the fastest, with a step of 3 s | 1.8 |
| **Six times, and for at most 2 s** | 1.9; 1.9 |

Six times is about 250 ms with 20 ms between sites, so that a starved leader rarely costs a GET its prefetch. During the stalls of `TestStallsOfLeadersCostOnlyTheirDuration`, 99.5% of the reads still made one. Real machines have not measured it.

**Not built:** sending all mutations through a follower, which would merge the batches of a site and so lower the leaders' requests too. Every write would then depend on two machines, of which a tenth are starved.

## Short rounds

With nine leaders, every voter holds its acknowledgment for its own round. `TestManyGatewaysCommitAndReadInOneRoundTrip -long` is one of four cells at full size: 156 gateways, 20,000 PUT/s and 9,000 reads a second.
Single runs in virtual time, where a sync takes none. Envelopes and syncs are those of the cell, beside its 17,000 batches.

| With subscriptions | Commit p50 / p99, ms | Read p50 / p99 | Envelopes/s | Syncs/s |
| --- | --- | --- | --- | --- |
| Rounds of 12 ms | 35 / 45 | 29 / 35 | 7,200 | 4,400 |
| The same, and a subscriber's sync waits for its round | 37 / 46 | 29 / 35 | 7,000 | 900 |
| Voters sync and acknowledge at once | 27 / 33 | 27 / 33 | 33,700 | 6,800 |
| Rounds of 8 ms | 32 / 37 | 30 / 35 | 10,300 | 6,200 |
| Rounds of 6 ms | 29 / 33 | 26 / 29 | 13,300 | 8,300 |
| The same, and a subscriber's sync waits | 29 / 34 | 26 / 29 | 13,300 | 1,700 |
| Rounds of 6 ms, and acknowledgments at once | 24 / 27 | 24 / 27 | 64,900 | 13,200 |
| Rounds of 4 ms, which hold no output | 23 / 25 | 23 / 25 | 100,800 | 20,500 |
| **A round of 16 requests, within 6 to 12 ms; in short ones the sync waits** | 30 / 44 | 26 / 34 | 11,800 | 2,300 |

A fixed 6 ms would double the envelopes of a cluster with three gateways, where they are most of the index's cost. With 16 requests per round they are a bounded share of a store's messages.
Aligning the stores' rounds would cost no message, but a round is only 2 ms longer than the way between sites, so a late envelope would lose a whole round. Not built.

With few callers I then tried an interval of a third of the commit latency, within 8 to 12 ms, so that a saturated machine still gets long rounds. `scripts/benchmark-main-job` on 8 cores of an idle machine,
three runs of 5 s in random order. The host was disturbed in the third.

| | PUT p50, ms | GET p50 | CPU µs per operation |
| --- | --- | --- | --- |
| 1,200 PUT/s, before subscriptions | 81; 69; 71 | 35; 33; 33 | 3,614; 2,913; 3,201 |
| **12 ms** | 67; 67; 81 | 33; 33; 37 | 2,902; 2,846; 3,622 |
| 8 to 12 ms | 67; 64; 87 | 30; 29; 37 | 3,179; 2,921; 3,892 |
| 2,600 PUT/s, before subscriptions | 137; 89; 137 | 53; 37; 55 | 1,972; 1,754; 1,886 |
| **12 ms** | 91; 85; 120 | 38; 36; 52 | 1,779; 1,761; 1,844 |
| 8 to 12 ms | 73; 87; 299 | 32; 36; 166 | 1,685; 1,802; 2,152 |

That gains 3 ms of a GET for 3 to 10% more processor time where processors are idle. Near the limit the runs show no consistent difference. But the stalling stores of
`TestAdverseConditionsCauseNoElectionStorm` then had four elections in every run, against two, and I did not find out why. It is off, and `idleIntervalPercent = 67` turns it on. **The target of 30 ms for a GET is still missed.**

Reads were never declined. They wait for the same rounds, and 11 ms of the 44 that a GET took on separate machines are not in this model, as are 11 of the commit's 58.
