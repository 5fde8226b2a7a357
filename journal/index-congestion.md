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
