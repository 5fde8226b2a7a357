# Reads without the leader

**Partly superseded:** the limits on reads and gateways are [deleted](many-gateways.md#the-limit-on-quorum-reads-is-deleted).

## Problem

A read went to its range's leader, which confirmed it with a Raft round. From two of three sites that is two round trips: on separate machines
48 ms, or 90% of the median GET. Reads also stopped for every election, and a site outage gave a GET p99 of up to 565 ms.

## Options

| Option | Verdict |
| --- | --- |
| A follower asks the leader for a read index | By reasoning: still two round trips, and needs the leader |
| It asks the leader for its commit index, and a quorum for their terms, at once | By reasoning: one round trip, but needs the leader |
| It asks a quorum for their last positions, and waits until it has applied the highest | By reasoning: under writes that entry is uncommitted, so every read waits for a commit |
| **The same, but it waits only for entries that hold the read's keys** | Chosen |

[An earlier design](failover-time.md#reads-without-a-leader) let each voter check the keys, and had nine stores run rounds. Neither is needed. The reader's own log has
the entries, because the condition is that of a vote. And if all gateways of a site use the store that leads there anyway, its polls share the envelopes of its appends.

## Result

`test/cost -gateways-per-site 10 -index-nodes-per-site 3 -nodes-per-site 4 -drives-per-node 1 -rate 167 -size-scale 0.02`, with drives on tmpfs: 5,000 PUT/s of the main
job on an otherwise idle 32-core machine, in three alternating runs of 4 s of commit 38b85da.

| | GET p50, ms | GET p99 | Mean commit, ms | Index CPU, µs per PUT | Gateway CPU | Envelopes per PUT |
| --- | --- | --- | --- | --- | --- | --- |
| `maxLocalAttempts = 0` | 47, 47, 47 | 59, 58, 58 | 43.1, 43.1, 43.0 | 678, 652, 664 | 1,007, 966, 992 | 0.94, 0.94, 0.95 |
| **Quorum reads** | 30, 30, 30 | 56, 55, 55 | 43.7, 43.4, 43.4 | 683, 653, 649 | 960, 943, 927 | 0.96, 0.98, 0.99 |

In `TestFailureAndReturnDelayNoRequestForLong`, the longest GET during the loss of a leader or its site fell from about 260 ms to between 65 and 86 ms (one run).

## Wrong guesses

- **Less CPU time.** Peeks were 11% of the index's profile, and the second peek at the leader is gone. Their share fell to 6%, but applies rose from 14 to 20%:
  a follower with reads no longer defers them.
- **Batched peeks.** A peek now travels with its batch of reads. On a shared machine the index took 616, 634 and 638 µs before, and 627, 623 and 618 after, which
  shows no gain. At 83 reads a second per gateway, most batches have one read.
- **The index's tests covered the new path.** They passed at once, because their cluster version was too old to enable it.
- **A second attempt in the same site.** With all index and storage processes of a site paused, and its gateways running, a read waited for two local timeouts and then
  for the leader. GET p99 was 406 to 430 ms, against 340 to 381 ms before quorum reads. The attempt after a timeout now goes to another site.
- **A second replica always helps a silent leader.** An overloaded leader is silent too. In `TestColdStepFromManyGateways`, with 432 gateways, recovery took 1.6 s in three runs
  without quorum reads, 2.1 to 2.2 s with them, and 4.9 to 5 s when only the reads of silent leaders used them. A limit of 4,000 batches a second that spared those reads gave 2.4 to 5 s.
- **"Not ahead" suffices, as in a vote.** After a restore without a witness, an intact replica can have the higher position, although the restored voters have committed later writes.
  It answered 119 to 194 of 400 reads with an overwritten value, until an election contradicted one side. Responses now carry the history digest, and only prefixes count.
  A leader that was paused through such a restore had the same defect, so a heartbeat's response carries the digest at its commit index.

## Limits

- A leader splits and moves a range by the reads that it serves itself. Above 10,000 reads a second or 48 gateways, all reads therefore used the leaders, and waited for elections. [A limit for each store](many-gateways.md#reads) replaced both for a while.
- When a leader fails, the commit of its last entries is unknown. Reads of those keys, which are the newest and most popular, wait for the election.
- With a site down, five of six voters must not be ahead of the reader, so only the replicas with the longest logs can serve before the election.

## The protocol and the routing in 0.4.0

A leader confirms a read with a Raft round, without the followers whose committed entries differ from its own. Any other confirmed and verified replica can serve a get or a listing by a *quorum read*:

1. After the read has arrived, the replica asks the voters for the last positions of their logs. Only [confirmed](../docs/replication.md#elections) voters respond.
2. It waits until the logs of a majority, of both halves of a joint configuration, are prefixes of its own, by their [hash chains](../docs/replication.md#verification).
3. While its log has an unapplied split, membership change or other host command, it waits, and repeats step 2 under the new descriptor.
4. It waits until the last unapplied entry that affects the read's keys, if any, is applied or overwritten. Then it reads its rows.

This is linearizable, and uses no clock. A write that completed before the read is on a majority, which shares a voter with the majority of step 2.
That voter is confirmed, so it has not lost the write. The replica's log therefore holds the write too, and step 4 finds it there.
If a later configuration or the child of a split committed the write, then the first change of the descriptor was committed under the replica's own
configuration, and step 3 finds that change. The rows hold only committed entries, so no read returns a write that can be lost.

| Case | A gateway reads from | Round trips between sites |
| --- | --- | --- |
| Sites are at least 5 ms apart | One store in its site for each range, preferably a busy leader | 1 |
| Otherwise | The range's leader | 1 or 2 |
| The leader is unknown | A replica in its site | 1 |
| A read has taken twice the average, and at least 15 ms more | Also another replica in its site, then one in another site. A store is the last choice while it is late or slow. | 1, then 2 |

During an election, a read still waits if its key is in the failed leader's last entries, or if its replica lacks entries that most survivors have.
