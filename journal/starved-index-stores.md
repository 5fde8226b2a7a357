# Starved index stores

The figures in this entry were measured on the tree of 261b4f9, unless a section says otherwise.

## Decision

- Every envelope carries its send time. Each store, leader or not, measures its own stalls from it, and adds its sync time.
- A slow store transfers the groups that have requests, all to one idle store of its site if there is one.
- A gateway hedges a late read at another replica. It avoids a store only while that is late or reports itself slow.
- The ping timeout allows for the stalls that most stores have. [leader-sync.md](leader-sync.md) has the other waits of a commit.

## Problem

On 420 servers the commit had 70% of the time of slow uploads, and no starved leader handed off. The detector sampled five round trips a second,
averaged them over 6 s, and required 12 ms. Stalls of 15 ms in the median, for a third of the time, stay below that. A read waited 140 ms before it left a store.

## The first version

`TestStarvedStoresDelayFewRequests`: the index alone in virtual time, with one store of each site starved, and another after 15 s. Each row adds to the one above. Times are in ms.

| Change | Put p99 | Put p99.9 | Get p99 | Get p99.9 | Elections |
| --- | --- | --- | --- | --- | --- |
| Before | 177 | 308 | 156 | 230 | 7 |
| Jitter from every envelope, with a margin of 2.5 ms | 99 | 220 | 66 | 192 | 12 |
| Hedged reads | 113; 99 | 258; 229 | 44; 43 | 75; 76 | 13; 9 |
| A successor in the same site (reverted) | 79; 74 | 178; 127 | 42; 42 | 75; 65 | 8; 8 |

The whole cluster at 900 PUT/s for 60 s, one run each, before and after these three changes, and before the corrections under "Wrong guesses". The real processes shared their machine with other work, so their CPU time
(5,571 and 6,385 µs per PUT) neither shows nor excludes a cost.

| | In time, % | PUT p99 | GET p99 | HEAD p99 | Mean commit |
| --- | --- | --- | --- | --- | --- |
| `test/measure starved` | 97.86, 99.60 | 282, 223 | 133, 105 | 111, 51 | 55.9, 46.8 |
| `TestLatencyOfStarvedMachines` | 99.08, 99.66 | 247, 223 | 125, 113 | 80, 43 | 46.2, 43.3 |
| That with a site down | 89.25, 88.52 | 380, 397 | 137, 119 | 101, 89 | 50.8, 47.0 |

A HEAD is only the index read, so the rest of a GET's tail is in the shard reads. With a site down, the sync of the stripe has 60% of the slow time.

## What did not help

The median Put of the index test takes 46 ms. Two thirds of its Puts have a leader in another site, and a floor of 40.

| Wait removed | Put p50 | Envelopes |
| --- | --- | --- |
| A busy leader acknowledges other leaders' entries at once | 45 | +31% |
| Rounds of 8 ms, not 12 | 44 | +40% |
| Both | 44 | +58% |
| Half the interval between a gateway's batches | 45 | unchanged; its requests were not counted |

## Wrong guesses

- **The excess over the minimum delay measures stalls.** It also counts a lasting increase on all links, before the peers' reports of it arrive. Only the increase over the previous envelope counts now.
- **The margin need only equal one stall.** With 2.5 ms, a leader handed off in 3 of 15 runs when all links became slow. With 3 ms it did in none of 80, but Put p99 rose from 72 to 79 ms to 103 to 107.
- **A successor in the same site costs nothing.** When all stores stall in turn, `TestAdverseConditionsCauseNoElectionStorm` then had a fourth election in 29 of 36 runs, against 1 of 14
  without it, and 13 of 80 before any of these changes. The commit "Transfer a slow store's leaderships within its site" is reverted. Applying it only to jitter, not to high latency, was not tried.

## The second version

With another third starved every 6 s, the whole cluster had only 95.4% in time. I used the [model of the index](leader-sync.md#method), with 600 Puts per second for 30 s, three leaders, and another third starved every 10 s.
Cells with several figures have one for each seed.

| Change | Put p99 | Puts over 150 ms, % | Get p99 | Envelopes per second |
| --- | --- | --- | --- | --- |
| The first version | 125; 126; 132 | 0.32; 0.53; 0.64 | 41; 40; 41 | 5,050; 4,830; 5,030 |
| Stalls summed over all peers, and an idle successor in the same site | 107; 106 | 0.43; 0.26 | 41; 40 | 4,450; 4,310 |
| A window of 1 s, not 2, and each stall counts for at most 25 ms, not 50 | 101; 111; 125 | 0.12; 0.23; 0.71 | 40; 40; 40 | 4,420; 4,740; 4,330 |
| Reads leave a store only while it is late or slow | 90; 104 | 0.13; 0.21 | 55; 62 | 3,940; 3,960 |

| Other cases, one run each | First version | Second |
| --- | --- | --- |
| Nine leaders, 60 gateways, rotation every 5 s: Puts over 150 ms | 1.22% | 0.41% |
| Two thirds starved, without the last change: the same | 3.09% | 0.92% |
| Leaders' syncs take 40 ms: mean Put | 86 | 47 |
| Every store stalls once a second: envelopes per second, against 3,170 without stalls | 5,040 | 3,490 |
| That: elections of six ranges in 30 s | 0 | 4 |

- **Detection was slow** because the jitter was the median over the peers, most of which send a follower five envelopes a second, and because stores that were starved earlier still reported their peaks.
  A stall now counts once two peers' envelopes have waited in it.
- **The CPU cost was in the reads.** One late read sent a gateway to another store for 30 s. Soon all nine stores polled in rounds of their own, which is 59% more envelopes. Returning sooner costs Get p99 about 20 ms.
- **The fourth election in `TestAdverseConditionsCauseNoElectionStorm` was not the successor's fault.** A trace showed three failovers after stalls of over 300 ms, by followers that had not yet measured one of that leader.
  With the median peak of all peers in the timeout, 32 runs had one or two elections, against four or five without it.
- **Stalls of gateways cost envelopes too.** With a stall every 300 ms they rose from 3,300 to 3,840 a second without hedges, because a timeout excludes a store, and to 4,180 with them.
  A budget of one hedge in 300 reads, refilled by those that answered first, gave 4,150 and was dropped. On the reference cluster, 1.7% of the reads were hedged, and stores sent 4,550 envelopes a second against 3,030.
- Release 0.3.0 skips the send time as an unknown field. Its jitter has another definition, so it is left out of the comparison.

## Hedges under overload

The first hedges raised the recovery in `TestColdStepFromManyGateways` from 1.6 s to 3 s. An overload makes every read late, and 432 gateways had a burst of 50 hedges each,
and no budget after twice the hedge delay. Each hedge is a message of its own, and messages are what saturates a store.

| Rule | Hedges | Recovery, s |
| --- | --- | --- |
| A budget per gateway | 24,400; 25,300 | 2.9 to 3.0 in eight runs; 3.7 in one, in which a store also judged itself slow |
| No hedges | 0 | 1.5; 1.5 |
| None while the gateway paces its batches | 17,700 | 2.8 |
| The same, except for silent stores | 19,400 | 2.9 |
| A burst divided among the gateways, which a pacing gateway exceeds only for silent stores | 15,600 | 2.5 |
| Chosen: also at most 100 a second per store, divided among the gateways | not counted | 1.6; 1.6; 1.6 |

I expected the pacing to be a sufficient signal. It needs two slow answers in sequence, and by then most hedges have been sent.

## Result

`test/measure starved` on a quiet machine with 32 cores, in three alternating pairs. Both builds are d5b9e2f; the first has the changes of this entry and of [leader-sync.md](leader-sync.md) reverted.

| | Without | With |
| --- | --- | --- |
| In time, % | 98.48; 99.38; 99.16 | 99.99; 99.97; 100.00 |
| PUT p99 | 299; 223; 235 | 161; 157; 157 |
| GET p99 | 133; 101; 107 | 87; 87; 87 |
| HEAD p99 | 107; 80; 103 | 43; 43; 43 |
| Mean commit | 59.7; 51.0; 54.8 | 45.0; 45.1; 44.8 |
| Elections and transfers | 11; 5; 8 | 6; 6; 4 |
| Undisturbed, 10 s: mean commit | 45.3; 44.8; 44.6 | 44.7; 44.6; 44.9 |
| Undisturbed: CPU µs per PUT | 10,706; 7,758; 7,453 | 7,857; 8,043; 7,452 |

The first run waited for its host's processors. Five nodes of this build beside four of release 0.3.0, with one of each stalling, served 3,020 requests without an error.

## Limits

Single runs of 40 s on a shared machine:

| Case | In time, % | GET p99 | HEAD p99 |
| --- | --- | --- | --- |
| `-site-down -rotation-interval 20s` | 99.96 | 97 | 84 |
| `-rotation-interval 13s -mean-run 200ms -median-stall 40ms -stall-sigma 0.7 -seed 2` | 99.50 | 95 | 66 |

Writes wait for a starved leader until it has stalled about three times, so rarer and longer stalls cost more. In the model, all slow Puts of the second case were in the four seconds after a rotation.
Counting up to 32 ms of each stall removed about a third of them, but was not tested for needless elections. Only a commit without the leader would remove the rest.

With a site down, a quorum needs five of six stores, so one of two starved stores is in every commit and read.

## In 0.5.0

The detector took the acknowledgments of congested followers for stalls; [Overloads of the Raft path](raft-overload.md) has the correction. With it, the hedged reads,
[follower commits](follower-commit.md) and the apply before the leader's sync, three runs of the model of "The first version" had a Put p99 of 94, 101 and 95 ms, a Get p99 of 69, 71 and 71 ms,
and 11 or 12 elections. That model is `internal/index/starvation_test.go` of 261b4f9. It is not in the suite, because its limits are too close to those figures.
