# Cross-checks: no result from one replica

## Problem

Block checksums protect a row only from the moment that they are computed. A row that is damaged in a memtable or in the block cache, or that
is absent or stale, was served until the next audit. Two tests showed it: a GET returned 404 for an acknowledged object, and a leader
acknowledged an `If-None-Match` PUT that the eight other replicas refused. Only reads before a deletion asked a second replica.

Memory fails per machine, so the second replica may be in the same site. A site with a live voter nearly always has two.

## Designs for reads

| Design | Cost of a read | Verdict |
| --- | --- | --- |
| Row checksums | None | They miss absent and stale rows. |
| The gateway compares its peek with the result | None | A peek can lag, and so confirm a false 404. `TestLaggingPeerConfirmsNoLostRow` has that case. |
| The gateway sends two quorum reads to two replicas | A second poll of 8 voters: 2 + 16 messages, 12 of them between sites. Two of a site's three followers lose their deferral. | Safe. A prototype of the GET had p50 32 ms against 30. The two views are at different indexes, so a hot key needs a second mechanism. Every route of the client (leader, relay, other site) needs a second destination. |
| The same, and a read that differs becomes a log entry | Also a commit for each difference | It ends, but needs a leader, and returns the key of a deleted object to the log after its erasure. |
| `TwoSiteReader` for all reads | 2 messages, and a round trip between sites | Safe, but it gives up after eight changes of a hot key. |
| **The serving replica asks a peer in its site for a digest** | 2 messages within the site | Built. The client's routing is unchanged, so relays and sites without replicas need no code. |

Three details make the last design safe and finite.

- **The peer is no older.** It first applies the entry that the serving replica has applied. A follower learns of a commit only with the next entries or
  tick, up to 100 ms later, so it takes the request as proof of the commit. It requires the same history digest, so a flipped index commits nothing.
- **Equal states.** Pausing the serving replica during the exchange would also give equal states, but a slow peer would then delay a leader's writes. So
  it keeps a view after each entry, and only after a first difference. Correct replicas never disagree, so a disagreement needs no threshold.
- **The gateway checks the digest.** Otherwise a key that flips in the serving store reaches both replicas alike. The reads before a deletion had that hole.

## Designs for writes

| Design | Verdict |
| --- | --- |
| The leader's verdict in the entry | It replicates the leader's error. |
| Followers compare a digest at apply | That comes after the acknowledgment. |
| The gateway also waits at a follower in its own site | Safe, and needs no further round trip if the leader sends that follower its commit index at once. It costs 2 messages and one between sites, and needs a second route for relays and for sites without replicas. |
| A second replica reads the stored status | The result table lacks refusals by a bucket's marker, and the commands of whole ranges. |
| **Every replica keeps a digest of each command's results, and the leader asks a peer in its site** | Built: 2 messages within the site. It shares the choice of the peer and the wait for the commit with reads. A commit in one round trip can use the same digests on a follower in the gateway's site. |

**Unconditional PUTs are checked only if the map predicts another result.** Their success still depends on the epoch floor and the bucket's state. A leader that was restarted without
its floor row acknowledged a late PUT that the others refused, and a check of all writes prevented that. On real processes it cost only 2% more CPU of the index.
But a commit needs any four followers, and a check needs a particular one. With the followers' links saturated (`TestGrowingCommitLatencyIsRefused`), the range
committed 751 to 933 of the 1,130 PUT/s that the links carry, and the test requires 847. The exposure is a few dozen bytes per range, and needs a late PUT or a change of the bucket as well.
A first version left it at that, as a limit. But the leader has a second, independent copy of those facts in the cluster map: a floor is raised only above a collectable epoch,
and the map has the bucket's deletion and versioning state. It therefore asks a peer whenever the map predicts another result than a plain success, which costs the main job one map lookup per mutation.
The three `TestLeaderWithoutIts...` tests failed 3 of 3 runs without that. What remains needs the damage and a map that lacks the change, as during a DeleteBucket or while the leader is cut off from control.
[The admission state](#the-admission-state) has since replaced the map.

**Two mistakes, which that test exposed.** The peer first returned the digests of all mutations of the entry, which is quadratic in the gateways that share it.
And the hedge delay followed the latency of the winning request. On saturated links that stayed low, every check went to all peers, and the range fell
to between 0 and 950 PUT/s. It now follows the whole wait.

## The admission state

| Way to close that gap | Result |
| --- | --- |
| [A follower answers](follower-commit.md), and always asks a peer | Built, but the leader still answers its own site and every fallback. |
| The leader checks every entry, once for all its commands | `TestColdStepFromManyGateways` recovered in 3.0 s in place of 2.3, probably because each check waits in the queues of two overloaded stores. |
| **The outcome of an entry includes a digest of the floor, the bucket's state and the range's generation** | Built. The leader asks once for each new digest, and needs no map. |

A digest alone would miss a leader that has failed to apply a change, so every command of the whole range, every damaged command and every restart also voids the confirmed states.
The success of a current PUT must not confirm a wrong floor, which is why the peer compares the digest and not only the result. The time floor and the writer results are not covered: a wrong one can
change the reported time of an unconditional PUT, or apply it twice on that replica, whose reads are then contradicted. [A later fix](bug-wrong-time-floor-is-not-checked.md) covers both.

## Slow peers

Following the whole wait had a defect of its own. A late peer only became the last choice in its site, so with both local peers slow, every check waited
for three hedge delays. That wait raised the average, and the average raised the delay, until no check reached another site before its timeout.
On real processes with both index drives frozen, GETs and conditional PUTs stalled for 6.3 s, and in 0.4.0 for at most 0.2 s.

| Virtual time, syncs of 2 s, median of a conditional PUT and a GET | Every 0.1 s | Every 6 s |
| --- | --- | --- |
| Before | 6 s | 3 s |
| A peer with an overdue request ranks after other sites | 8 ms | Rising to 1 s |
| The hedge delay is also limited to 160 ms | 8 ms | 488 ms |

With both changes, the slowest request beside the frozen drives took 82 ms. Ranking a late peer after other sites for a fixed time was rejected:
two brief stalls would then add a round trip between sites to every read for seconds.

In a versioned bucket, where every PUT is checked, the saturated links of `TestGrowingCommitLatencyIsRefused` carried 1,029 to 1,038 PUT/s with 20 ms between sites, and 898 to 903 before.
With 350 ms between sites, the changes cost throughput: 634 to 868 PUT/s in four runs, against 825 to 883 in three.

## Cost

Virtual time, 20 ms between sites, a gateway and a leader in different sites, means of 200 operations on an idle range:

| | Unchecked | Two quorum reads | Cross-check |
| --- | --- | --- | --- |
| GET, ms | 20.7 | 20.8 | 21.2 |
| Raft messages per GET | 16 | 32 | 16 |
| Further RPC messages per GET | | 2 | 2 |
| Envelopes per GET; beside 500 PUT/s | 15; 24 | 30; 49 | 15; 24 |
| Conditional PUT, ms | 41.3 | | 41.7 |

Real processes: `test/cost -nodes-per-site 4 -drives-per-node 3 -index-nodes-per-site 3 -gateways-per-site 2 -rate 100 -size-scale 0.02`, on four cores and tmpfs,
in three alternating runs. **The machine was busy,** with a load average of about 140. CPU times are in µs per PUT of the main job, which includes its 0.5 reads.
The gateways' CPU time hardly depends on this change, so the ratio removes some of the noise. All builds but 0.4.0 have final write times.

| | 0.4.0 | Without checksums and checks | As built | All writes checked |
| --- | --- | --- | --- | --- |
| Index CPU | 1,692, 1,700, 1,584 | 1,423, 1,687, 1,448 | 1,476, 1,690, 1,600 | 1,481, 1,608, 1,612 |
| Gateway CPU | 858, 866, 806 | 775, 966, 800 | 734, 839, 800 | 730, 788, 783 |
| Ratio | 1.97, 1.96, 1.97 | 1.84, 1.75, 1.81 | 2.01, 2.01, 2.00 | 2.03, 2.04, 2.06 |
| GET p50 / p99, ms | 33 / 55 to 61 | 32 to 34 / 57 to 65 | 33 to 34 / 57 to 61 | 33 to 34 / 56 to 62 |
| PUT p50, ms | 114 to 122 | 99 to 108 | 101 to 103 | 101 to 105 |

So the index takes about 11% more CPU, and about as much as in 0.4.0. The peak read rate is unmeasured: each read is evaluated twice.
A read also waits for a stalled peer, for up to 40 ms. In `test/outage`, whose machines stall twice a second, the GET p99 of the four seconds before the fault was 105 to 161 ms without checks, and 109 to 227 with them, in single runs.

## Snapshots

Cross-checks assume independent replicas, but a snapshot has any wrong row of its sender. In `TestSnapshotCopiesNoWrongRow` a replaced voter
confirmed its leader's 404 in 20 of 20 runs. A move is worse, because all nine new replicas are copies of one, and no audit would ever find the loss.

| Option | Verdict |
| --- | --- |
| A peer hashes the range at the snapshot's index | One more scan in place of nine. It needs three messages with state at the peer, and a fallback without a peer. Not built; it is the next step if the scans matter. |
| Every copy is unverified until a consistency check | It can deadlock: the check needs a commit, which can depend on a snapshot from the copy. |
| **A learner is unverified, and is not promoted, until a check. A voter only requests one.** | Built from the first comparison of old rows, with no new message or format. No quorum depends on a learner. |

At first, only reads required a verified peer. An uncompared learner still applies entries, so it confirmed its leader's wrong result of an `If-None-Match` PUT,
which the voters had refused: `TestUncomparedLearnerConfirmsNoConditionalPut` failed 3 of 3 runs. An unverified replica now confirms no write either.

A copy of a new group's first state is exempt. With a check one second after every bootstrap, `TestActiveGroupFailsOverInFewRoundTrips` failed 18 of 100 runs,
probably because the check's entry coincided with the failure.

**Cost.** Each move or replacement takes at least one check per range, which scans it on every replica, as the audit does once per `audit_period`. That is unmeasured for large stores.
A lagging voter and its sender could confirm each other until the check ended, which [a later fix](bug-snapshot-confirmed-its-sender.md) prevents.
