# Paying for nine voters

## Problem

One command on nine voters is, naively, 8 appends, 8 responses, 8 commit notices with 8 more responses, and
9 syncs. The budget for a whole PUT is 850 µs of CPU.

## Method

`BenchmarkPropose`: nine hosts in one process, mutual TLS on loopback, 20 ms between sites, one virtual disk,
200-byte commands in an open loop, 3 to 4 s a run. CPU is the sum over all nine hosts and the generator. The
32-core machine was shared with other work; its load average is given with each table. Counts are reliable;
CPU and latency are comparable only inside a table.

## First version

One event loop per store, one envelope per peer and iteration, one sync for all groups, and requests held for
2 ms while any round is in flight. Load average 25, single runs:

| Groups (leaders) | Commands/s | CPU µs each | Envelopes/s | Syncs/s | p50, p99 ms |
| --- | --- | --- | --- | --- | --- |
| 1 (1) | 8,000 | 514 | 7,213 | 3,662 | 24, 34 |
| 18 (9) | 8,000 | 1,570 | 50,162 | 5,439 | 26, 44 |
| 1 (1) | 80,000 | 141 | 5,721 | 2,201 | 34, 77 |
| 18 (9) | 80,000 | 202 | 37,306 | 2,010 | 36, 83 |
| 18 (9) | 200,000 offered, 115,000 done | 100 | 8,051 | 158 | 370, 1,964 |

The wrong guess was that batching per store suffices. Nine leaders each start 500 rounds a second, and every
round wakes all nine stores for system calls and a sync: 12 cores for 8,000 commands a second. Spreading
leaders, which a hot prefix needs, tripled the cost.

## Changes

**A batch interval of a third of the commit latency, at most 10 ms** cut the envelopes from 50,000 to about
18,000 a second, but hardly the syncs: each follower still synced for each leader's append.

**Followers share their own store's round.** Once the interval is 6 ms or more, a store that leads holds its
output as a follower until its next round. Below that, as in a cluster without distance, nothing is held.
18 groups, 8,000 commands/s, three alternating runs, load average 90 to 170:

| Held | CPU µs each | Envelopes/s | Syncs/s | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- |
| nothing | 900, 859, 913 | 17,900–19,300 | 4,400–5,000 | 28–30 | 47–52 |
| log writes | 823, 720, 602 | 15,300–17,800 | 920–1,070 | 32–35 | 42–54 |
| envelopes | 793, 710, 627 | 6,900–8,000 | 3,500–4,600 | 33–39 | 56–60 |
| **both** | 550, 550, 521 | 6,900–7,100 | 860–930 | 44 | 57–61 |

Both were kept: 39% less CPU and a fifth of the syncs, on a disk that shard writes may share, for 14 ms of a
250 ms objective. It also delays reads on such a store. Raising `minSharedRoundInterval` above
`maxBatchInterval` restores the first row.

**No commit-only appends.** Followers serve no reads, so the commit index travels with the next entries or
tick, except for splits and membership changes. Three alternating runs, load average 170 to 190: 52,000
messages a second fell to 29,000, but CPU did not measurably change (385, 486, 448 µs against 443, 431, 443),
because the messages share envelopes anyway. A larger gain was expected.

## Deferring what no request waits for

On separate machines the index cost 1,250 µs per PUT at 5,000 PUT/s, nearly all of it fixed. With reads, a round had three envelopes for each
follower: the append, the read response, and the acknowledgment after the sync. Commit b915757 selects each remedy by a letter in the variable `X`.

`test/cost -gateways-per-site 6 -nodes-per-site 4 -drives-per-node 1 -rate 278 -size-scale 0.02` offers 5,000 PUT/s of the main job to 42 processes.
On an otherwise idle 32-core machine, in three alternating runs of 6 s:

| | Index CPU, µs per PUT | Envelopes per PUT | Log syncs per PUT | PUT p50, ms | GET p50, ms |
| --- | --- | --- | --- | --- | --- |
| Before | 943, 1,060, 1,075 | 1.13, 1.49, 1.56 | 0.25, 0.45, 0.48 | 124, 97, 95 | 53, 47, 47 |
| **A, C and T** | 869, 895, 852 | 0.83, 0.82, 0.84 | 0.39, 0.37, 0.39 | 95, 97, 95 | 49, 50, 49 |

The first run waited for its host's processors. Each remedy alone ran only on a machine with a load average of 45 to 90. A starved run has larger batches and
lower counts, so compare runs of similar latency; **these runs do not separate the gains in CPU time**.

| Variant | PUT p50, ms | Index CPU, µs | Envelopes | Log syncs |
| --- | --- | --- | --- | --- |
| None | 103, 120, 186 | 896, 796, 503 | 1.39, 1.18, 0.83 | 0.42, 0.33, 0.19 |
| A: followers apply every 100 ms or 32 KiB | 137 | 596 | 1.01 | 0.27 |
| C: the read response waits for the acknowledgment | 105 | 800 | 0.98 | 0.40 |
| T: followers beyond the quorum get an envelope every 28 ms | 118 | 637 | 0.93 | 0.28 |
| A, C and T | 93, 108, 116 | 898, 690, 655 | 0.89, 0.74, 0.69 | 0.42, 0.32, 0.30 |
| Those and R: rounds of half the commit latency | 110 | 680 | 0.56 | 0.24 |

R was not kept: it showed no gain in CPU time, and delays every request.

The wrong guess was that half of the envelopes would cost half of the CPU. The aim of 500 µs was missed, and the commit is no faster. In a profile with one leader,
before these changes, system calls were 22%, applies 22%, peeks 13%, the scheduler 10% and confirmed reads 6%. The event loop was 6%. Searches in the memtable's
skiplist, spread over those, were 26%. Peeks, with one or two unbatched calls per GET, are the next candidate.

## The interval between rounds, again

With [quorum reads](quorum-reads.md#result), the same command and three alternating runs. Each row changes constants of commit 38b85da. Runs later in the sequence
took up to 10% less CPU time with equal counts, so smaller differences show nothing.

| Variant | Index CPU, µs per PUT | Envelopes | Log syncs | Mean commit, ms |
| --- | --- | --- | --- | --- |
| A third of the commit latency | 683, 653, 649 | 0.98 | 0.45 | 43.5 |
| 15 ms | 470, 478, 482 | 0.56 | 0.24 | 47.7 |
| A sixth of the commit latency | 838, 888, 843 | 2.23 | 1.02 | 40.4 |
| Gateways wait 1.6 ms, not 0.5, for the rest of a stripe's commits | 621, 615, 590 | 0.98 | 0.45 | 43.9 |
| The event loop writes envelopes to their sockets itself | 629, 634, 583 | 0.98 | 0.45 | 43.3 |
| `minLeaderCount = 1`, which changed no count | 621, 618, 643 | 0.98 | 0.45 | 43.2 |

The floor of the mean commit is 33 ms, so all batching and processing together cost 10 ms. **12 ms was chosen.** Against commit b88bd0c, which also lacks quorum reads, the index took
508 and 485 µs in place of 647 and 628, with 0.66 envelopes and 0.29 syncs in place of 0.96 and 0.46. Commits took 45.8 ms in place of 42.8. A third pair (540 and 696 µs) had a starved host.
The aim of 400 µs was missed. At 1,800 PUT/s the index takes 9% more CPU time than before, and sends 1.65 envelopes per PUT in place of 0.97, probably because
stores that lead nothing poll in rounds of their own.

## Other figures

| Case | Result | Load average |
| --- | --- | --- |
| 80,000 commands/s, 18 groups, after the changes | 94 µs each, 411 syncs/s | 240–280 |
| 100,000 linearizable point reads/s, each with its own goroutine and view, first version | sustained; 48 µs each on one group, 93 µs on 18 | 25 |
| The same after the changes | 35 and 39 µs each, but only 65,000 and 51,000 a second | 240–280 |
| 10,000 idle groups | 3.8% of a core per host; 2.6% with less frequent subscription renewal | 25; 280 |
| Restart of nine hosts with 10,000 groups, until all are confirmed | 11 s; 32 s | 25; 280 |
| 8,000 commands/s for 20 s | no leadership change | 365 |
| Ten times more than nine hosts on two threads can apply | 0.66 leadership changes a second, hand-offs included; latency of seconds | 365–490 |

## What remains

At 80,000 commands a second, memtable insertion is 23% of the CPU, flushes and compactions are 22%, and system
calls 24%. Nine stores must each insert every row; a further gain needs cheaper applies, not fewer messages.
Not tried: aligning the stores' rounds by the clock, and keeping the log outside Pebble.

## Rounds in 0.4.0

A *round* is one batch of log entries that a leader sends to its followers. A busy leader starts one every third of its commit latency or 60% of the round trip between sites, whichever is longer, and at least every 12 ms.
With 10 ms or more between sites,
only its fastest quorum and the followers with quorum reads get each round at once. The other followers get theirs every 28 ms, which is also about what a failure in that
quorum adds to a commit. A commit needs the syncs of any five voters, not the leader's own. A busy leader syncs once per round, just before it, and that round acknowledges the entries of other leaders.
Followers without reads apply their entries every 100 ms or 32 KiB. A busy store reads about 50 MB of log
a second for followers that have returned.
