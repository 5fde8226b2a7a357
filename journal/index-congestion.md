# Congestion control of the index client

## Problem

The first control ([range-splits.md](range-splits.md)) ended a collapse with 432 gateways, and left two
questions: whether it had raised the tail latency at 40,000 PUT/s, and why a cold step took 6 s.

## The model

`internal/index/congestion_test.go` runs the real clients and stores in virtual time: 432 gateways, one
cell, 20 ms between sites. Each store receives 6,000 packets per second from gateways, through one queue
in which its Raft traffic also waits. There are 0.45 reads per PUT, each with its prefetch. There is no
data path, so an index commit has 150 ms of the objective. Scheduling is not deterministic.

With no window and no pacing, a step to 20,000 PUT/s on one range failed 60% of its PUTs. With the first
control it recovered after 4.9 s. Both resemble the real cluster.

## The cold step

I expected the pacing to be the cause, and tried three other rules first. All took 4.8 to 5.0 s. Counting
packets per store showed three other causes.

1. **Too few ranges.** The split was sized by the write limit, because the last tick's message rate was
   that of an idle range. Ten ranges on nine stores saturate the store that has two. And while the queue
   grows, requests arrive more slowly than they are offered: the detector saw 10,700 of 20,000 writes/s.
   A split now estimates the messages from the writes, rounds the ranges up to a multiple of the stores,
   and doubles the estimate for the choice of leaders.
2. **Routes learned one at a time.** Redirects continued for 2 s after a split, each through a congested
   store. The store that split now answers with all children for 3 s, and a queued request takes the new route.
3. **The leader balancer.** With 1 and 2 fixed, the step recovered after 1.1 s, and in five of seven runs
   relapsed at 1.8 s. Stores compared their own fresh load with their peers' from before the split, and
   one ended with four ranges. An imbalance must now last three ticks; four of four runs then took 1.0 to 1.1 s.

The first two were measured only together. With a quarter of the reads also peeking at the leader, as
reads of recent objects do:

| Pacing, with all three fixes | Recovery | Share of PUTs over 150 ms with stalls | Reads with a prefetch |
| --- | --- | --- | --- |
| No window, no pacing | never | 3.3% | 100% |
| Window only | 1.8 s | 3.3, 3.4% | 100% |
| First control: pace after one bad answer | 1.3, 1.4 s | 3.1, 3.5% | 49, 51% |
| Chosen: pace if a later batch is bad too | 1.4, 1.4 s | 3.3, 3.3% | 100% |

## Stalls

For the last two columns, six of nine leaders stall once within 4 s, for 50 to 300 ms, at the load per
store of the real run.

**The suspicion about PUTs is not confirmed.** A gateway sends a store four requests per second, so the
216 ms had mostly passed before its next one. An earlier run, with a layout that was not fixed, had 4.1%
against 3.2%. The delay is real for a gateway that sends more often: with 85 items per second, one stall
made later items take 336 ms, and now 69 ms.

The model did show another cost. One slow answer from any store suspended a gateway's prefetch for 2 s,
which here removed half of all prefetches. That may be why GET p99 rose from 137 to 166 ms on the real
cluster. Neither has been measured there again.

## Why pacing stays

The window alone suffices for 432 gateways, whose windows hold 290 ms of a store's work. With 1,000
gateways and a store that receives 2,800 messages per second they hold more than the timeout, and without
pacing no request completes (`TestPacingEndsACongestionCollapse`). With it every request is answered
within 2.1 s; the first control took 1.6 s. That is the price of waiting for a second bad answer.

## A failed link between two sites

| Option | Verdict |
| --- | --- |
| Move all index leaders to the third site | Three stores would carry a cell's load. Not built. |
| Relay through a store of the third site | Chosen for the index. It starts after 1 s, so that it does not send requests to a dead leader, where they would end with an unknown outcome. |

That was not enough, which only a test of whole nodes showed. A control leader in one of the two sites
marked the other down, and that site's gateways could not write at all. Control is one group, so there the
leader moves: to a voter that has heard more voters for 3 s.

## Thresholds in 0.4.0

Gateways share each store. With G gateways in the map, each keeps at most 1000/G batches of writes, and as many of reads, in flight to a store, and never fewer than 2.

One slow answer (over 250 ms) changes nothing. If a batch sent after it fares no better, the gateway paces its batches to that store:

| Answers | Interval between batches |
| --- | --- |
| Slow | G/2000 s, then twice that |
| Good | A quarter of the previous interval |

If a store has answered nothing for 100 ms, or for twice its usual latency, the gateway asks other replicas who leads its ranges. It sends waiting requests again only to a new leader.

A gateway that has not reached a leader for 1 s sends its requests through a store of the third site.

## Each rule disabled

One run each of the [scaled model](many-gateways.md#the-limit-on-quorum-reads-is-deleted), with 27 gateways and three leaders, and with 156 gateways, a third of them and of the stores starved. The cold step ran once or twice.

| Rule | Without it | Kept |
| --- | --- | --- |
| A store gets no reads for 2 s after a failure | No change in the model, so I deleted it. In `test/measure cost -pause-site`, GET p99 was then 283 and 299 ms in the second of the return, against 69 and 81. | Yes |
| It is the last choice for 30 s | No change | No: it counts as slow. |
| Congestion suspends the prefetch | No change | No |
| A pause after a successful lookup | Cold step of 1.4 s, against 1.4 and 1.5 | No |
| A split doubles its estimate of the load | Cold step of 1.3 s | No |
| A limit on a store's quorum reads | A third fewer packets | No |
| A hedge budget per gateway, beside the shared rate | The same cold step | No |
| The pause between lookups of a missing leader | **93% of the cold step's PUTs fail.** | Yes |
| Reads prefer a busy leader | 85% more envelopes with three leaders | Yes |
| A leader holds its output for its round | 43 and 69% more envelopes; commits gain 0 and 4 ms | Yes |
| Rounds of 12 ms, not 8 | 39 and 44% more envelopes; commits gain 2 and 3 ms | Yes |
| Secondary followers | 19% more envelopes with three leaders | Yes |
| A poll's response waits for the acknowledgment | 3 and 6% more envelopes | Yes |
| The sync ends before the round | Commits lose 5 ms with many leaders. | Yes |
| Batches are 8 ms apart | 34% more packets from 27 gateways; reads gain 3 ms | Yes |
| Commits always wait for their burst | 4 and 16% more packets | Yes |
| An imbalance must last three ticks | 65 elections, against 27 and 35 | Yes |
| The shared hedge rate | 282 hedges, against 146 and 192 | Yes |
| A late read marks its store; the short timeout of a quorum read | No change | Yes: they serve a store that has stopped, which this model lacks. |
| A quorum prefers followers that lead nothing | No change | Yes: it gains 3 ms without reads. |
| Rounds grow with the commit latency; a wait after a burst | Without distance between sites, less than the noise of three real runs, which was 30% | Yes |

The thresholds of failover, splits and moves were not tested.
