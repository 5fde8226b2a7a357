# The waits of an index commit

The figures in this entry were measured on the tree of 261b4f9, unless a section says otherwise.

## Decision

- A leader applies and answers once any five voters have synced an entry. Its own sync need not be among them.
- The intervals of rounds and batches stay. Each of them buys about 2 ms for 40% more envelopes.

## Problem

At full size a commit took 63 ms on average, against a floor of 33. On noisy machines the mean rose to 90 to 240 ms for a whole step, while index reads stayed fast.

## Method

The index alone in virtual time: real clients and stores, 20 ms between sites, a burst of commits from each gateway every 45 ms, and 0.5 reads per Put. Each log sync sleeps for a log-normal time.
Each figure is one run of 3 to 15 s. Times are in ms. Computation takes no time, so envelopes stand for CPU.

## Slow commits beside fast reads

A quorum read needs no sync, so I tried slow disks. Either case gives the symptom, and no store handed off, because that took 100 ms of continuous latency.
**That this was the cause on the real machines is an inference;** I had no sync times of those runs.

| Disks | Mean Put | Mean Get |
| --- | --- | --- |
| All 1 | 42 | 29 |
| 40 on the three leaders | 86 | 28 |
| All with a median of 20, sigma 1 | 113 | 29 |

The other suspect was the write limit, whose burst of 100 ms a stall exceeds. With all stores starved and ranges at 77% of the limit, 154 of 9,000 Puts were refused once or more. The ranges split, and the mean rose by under 2.

A disk that stays slow now [causes a hand-off](starved-index-stores.md), after which the second row has 47. For one that is slow at times, the leader's own sync had to leave the path.
Raft commits without it, but with asynchronous writes it hands out only entries that the local log has acknowledged. The leader now gives that acknowledgment when Pebble has ordered
the entries in its WAL. Its own vote in the quorum still waits for the sync. A crash loses a suffix of the WAL, so applied rows never survive without their entries.

Syncs with a median of 4 and a sigma of 1.2; each cell has the mean, the p99 and the envelopes per second:

| Variant | Three leaders, 6 gateways | Nine leaders, 60 gateways |
| --- | --- | --- |
| Before | 57.0, 132, 3,410 | 65.0, 195, 6,970 |
| One more follower gets every round | 56.0, 133, 3,700 | 61.2, 163, 6,810 |
| **The leader does not wait for its sync** | **53.1, 79, 3,390** | **57.9, 81, 6,010** |
| Both | 52.4, 78, 3,640 | 57.9, 82, 6,210 |
| The second, and all followers get every round | 51.5, 75, 3,840 | 57.2, 78, 6,430 |

The wrong guess was that a quorum without a spare follower causes the tail. The deferred followers join within 28 ms; the leader's disk had no substitute.

## The other waits

After that change, with syncs of median 2 and sigma 1. Each row changes one thing. Each cell has the mean Put, the mean Get and the envelopes per second.

| Variant | Three leaders, 30 gateways | Nine leaders, 60 gateways |
| --- | --- | --- |
| Unchanged | 45.4, 31.0, 3,450 | 50.3, 31.1, 6,220 |
| Rounds of 8, not 12 | 43.9, 28.2, 4,790 | 46.7, 27.4, 9,400 |
| Rounds of 6 | 43.0, 26.6, 6,050 | 44.6, 25.8, 12,350 |
| Rounds of 4 | 40.5, 24.3, 10,010 | 40.5, 23.2, 25,170 |
| A busy store acknowledges at once, not in its own round | 43.4, 29.1, 4,720 | 45.0, 28.5, 13,170 |
| It does so only after a sync that missed its round | 45.5, 30.5, 3,670 | 49.0, 30.3, 7,640 |
| A poll's response does not wait for the acknowledgment | 45.3, 27.4, 4,450 | 50.2, 30.1, 6,500 |
| The sync starts with the round | 46.4, 30.0, 3,440 | 55.6, 29.7, 6,460 |
| A gateway's batches are 2 apart, not 8 | 45.1, 28.5, 3,480 | 50.8, 30.4, 6,240 |
| A gateway waits for a burst only after another burst | 46.9, 30.4, 3,480 | 50.3, 30.7, 6,190 |

Without reads, preferring followers that lead nothing for the quorum gains 3; with reads, nothing. The two caps on a round, 10 and 12, became one.

No variant was kept. [On real processes](raft-batching.md#the-interval-between-rounds-again), twice the envelopes cost about a third more index CPU, and a store's packets are the limit at full size.

## The reference cluster

One run after these changes. **The mean commit did not fall:** it was 55 to 56 in two earlier runs at 9,000 PUT/s, on other hosts. Syncs took 1 to 2 there, so the leader's disk was not the limit.

| PUT/s | Mean commit | Raft round | Wait for the round, apply and reply | Distance to the leader, by arithmetic | Remainder: the gateway and its link |
| --- | --- | --- | --- | --- | --- |
| 9,000 | 57 | 24 | 9 | 13 | 10 |
| 12,000 | 65 | 26 | 10 | 13 | 16 |

The second and third figures are `tristore_replication_commit_seconds`, and what `tristore_index_mutation_seconds` adds to it. Most of the growth with load is outside the index.

## Not built

A replica in the gateway's site could learn the commit from the other followers, apply it and answer. By arithmetic, a commit at a remote leader would take about 34 in place of 51.
It needs a second request for each batch, which doubles the packets from gateways, and every such replica would have to compute the proposer's results.

## Every wait of a commit

`test/measure cost -gateways-per-site 9 -index-nodes-per-site 3 -nodes-per-site 4 -drives-per-node 1 -rate 333 -size-scale 0.005` has the reference cluster's index at 9,000 PUT/s, on 14 cores and tmpfs.
One run with temporary timestamps:

| Step | Mean, ms | Floor |
| --- | --- | --- |
| The gateway waits for the rest of a burst | 1.3 | |
| Request and reply | 15.3 | 13.3 |
| The wait for a round | 6.7 | |
| The Raft round | 23.8 | 20 |
| The wait for an apply worker | 0.9 | |
| Applying | 0.6 | |
| Waking the handler and the caller | 0.6 | |
| Total | 49.2 | 33.3 |

The write limit refused nothing. Hops take 6 ms above their floor, which includes the timers of the injected delay. **No wait was removed.** The only large one is that for a round, and
rounds of 8 ms gain 2 ms for 39% more envelopes.

The same command, in three alternating runs. Packets are per second, from the sockets' counters, as medians of those with data and of pure acknowledgments.

| | 0.3.0 | Hedges after 1.5 times the average | After twice the average |
| --- | --- | --- | --- |
| Index CPU, µs per PUT | 354; 332; 346 | 387; 394; 406 | 372; 358; 379 |
| Mean commit, ms | 48.3; 49.3; 47.7 | 48.8; 48.8; 57.8 | 49.4; 48.7; 52.0 |
| HEAD p99, ms | 51; 54; 49 | 82; 51; 103 | 53; 50; 72 |
| Hedges in 4.5 s | | 80; 77; 295 | 8; 2; 42 |
| Envelopes per second | 3,067; 3,099; 3,003 | 3,650; 3,342; 3,615 | 3,052; 2,994; 3,259 |
| Packets between stores | 3,750 + 1,830 | 4,190 + 2,060 | 3,800 + 1,850 |
| From gateways | 4,210 + 2,000 | 4,840 + 2,260 | 4,840 + 2,260 |
| To gateways | 6,410 + 1,140 | 7,100 + 1,090 | 7,120 + 1,080 |
| MB/s between stores | 13.5 | 19.3 | 19.6 |

The three runs with a HEAD p99 above 70 also had a starved client. The last column includes the cheaper deletions.

A healthy read can wait for a batch and two rounds, which exceeded the hedge delay. Each hedge then made an idle store poll, and receive every round for half a second.
The later hedge raised HEAD p99 in `test/measure starved` from 43 to 53 ms, in one run. The remaining 8% of CPU come with 45% more bytes per entry, the stored change log, and more stripes.

In one pair on the reference cluster, index processes then took 438, 427 and 392 µs per PUT at 9,000, 12,000 and 14,000 PUT/s, against 399, 362 and 376 in 0.3.0. At 14,000, leaders took 30 to 36 ms and refused nothing.
The mean commit was 51 ms on the best gateway, and 83 to 93 ms on three that had lost about a core each.

## While a site is down

Every quorum then needs other leaders, which held their acknowledgments for their own rounds. On the reference cluster a Raft round took 26 to 34 ms, against 21 to 26 with all sites up.
A store now holds nothing while all peers of a site are dead. One run each of the scaled model:

| | Mean commit | Mean read | Envelopes per second |
| --- | --- | --- | --- |
| 156 gateways, 10,000 PUT/s, starved stores | 46.1 to 39.1 | 34.0 to 29.1 | 2,500 to 4,180 |
| 27 gateways, 6,000 PUT/s | 39.7 to 37.7 | 33.0 to 29.8 | 2,210 to 3,180 |

In the first row, neither p99 changed.

## In 0.5.0

The proof for an apply before the leader's sync assumed that a crash loses only a suffix of the WAL. A WAL that is changed under an open store can lose
other parts. The apply is then still safe: its batch begins after the log write has returned, so the [ledger](replica-verification.md) requires that write, and a
store that has only the later one does not open. The answer to the client rests on the syncs of five other voters.

`BenchmarkCommit/limit=0 -rate 6000 -gateways 6`, on four shared cores and tmpfs, in three alternating pairs: 185, 163 and 162 µs per PUT before, and 168, 167 and 165 with
the second goroutine and commit. That is about 2% without the disturbed first run. The gain for slow drives was not measured again.

In that profile the apply workers have 47% of the samples. The memtable's skiplist has 16%, for the insert and for the lookup of each key, allocation 13%, system calls 9%, and the
check for unknown fields 7%. The event loop has 6%, and the log writer and the WAL 7%. Nothing was changed for these.
