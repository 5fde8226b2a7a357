# Nine voters, and how they change

## Problem

An index entry must survive the loss of a site plus one drive, and its range must stay readable then.

| Voters per site | Majority | A commit survives | A majority remains |
| --- | --- | --- | --- |
| 1/1/1 | 2 | no | no |
| 2/2/1 | 3 | no: two in one site, and the drive | no |
| 2/2/2 | 4 | yes | no: three remain |
| 3/3/3 | 5 | yes | yes: five remain |

This table is arithmetic. Only 3/3/3 was built. Its cost is fan-out; see [raft-batching.md](raft-batching.md).

## Changing voters

Adding first (4/3/3) or removing first (3/3/2) loses the quorum with a site plus a drive, so the only
change is a set of same-site swaps in joint consensus. The leader derives the next step from the
descriptor alone (add learners, enter the joint configuration, hand off if outgoing, leave), so any
leader can continue. The test fixture checks 3/3/3 on nine nodes for both halves of every descriptor
that any replica publishes.

- **Several learners in one entry.** etcd Raft enters a joint configuration for any change with more
  than one element, even of learners only. The host applies such an entry as single changes, so a cell
  move is three membership entries and not eleven.
- **"Caught up" was first defined by time:** the learner has the commit index of the previous 100 ms
  tick. Under continuous load a site further away than 100 ms never meets that. Found by reading, not by
  a test. It is now within one flow-control window, 8 MiB, of the end of the log.
- **Old voters can delete themselves too early.** Raft changes configuration when an entry is applied.
  If the leader applies the end of the joint configuration, notifies the old voters and dies, the new
  voters have the entry but not its commit, and need votes from replicas that no longer exist. A
  descriptor therefore names the entry that produced it, and a tombstone's reply lets the new voters
  commit it. Without this, `TestNewVotersLeaveJointConfigurationAfterOldOnesAreDeleted` never elects.

## No uninitialized replicas

The split pitfalls known from CockroachDB and TiKV mostly come from a child that exists, and votes,
before it has state. Here a replica is created whole: by a split, in one batch with its parent's new
descriptor, or from a snapshot that overlaps no other replica. Messages for a missing replica wait
300 ms for the split and are then answered with a snapshot request.

The price is that a missing replica cannot vote. With three holders of a child alive and three survivors
that skipped the split, nobody could lead. A snapshot holds only committed state, so snapshots are sent
outside Raft, and any replica without a leader sends them. Bootstrap uses the same path: one node creates
the group after it has seen nine empty stores, and the other eight receive snapshots.

## Children need no election

A child's initial state records that all replicas voted for a leader chosen by the proposer. That leader
starts at once. In virtual time with 20 ms between sites, a four-way split and the first write to a child
led from another site take under five round trips together. The first version left the split's batch
unsynced; a crash followed by an operator's attestation could then have led the same term twice, so the
chosen leader syncs it.

## Failure detection without timers

Ticking 10,000 groups is too expensive, and a quiescence protocol between leader and followers has states
to get wrong. So Raft's clock is not used at all: a follower trusts its leader while the leader's store
sends liveness heartbeats, and a leader contacts only followers that lag. Failover took 1.1 to 1.4 s in
600 runs in virtual time (crash, pause, site, site plus voter, one-way link; 20 and 70 ms).

What went wrong with it:

| Symptom | Cause | Change |
| --- | --- | --- |
| Up to 2.3 s when the leader can send but not receive | Followers postponed their staggered campaigns for the old leader's hopeless one, then split their votes | They ignore it: at most 1.4 s |
| One simulation seed of 300 kept a removed replica forever | It missed the next leader and its removal behind a partition, and its old leader's store stayed live | A leader announces its resignation; a gap in the envelope sequence also causes a probe |
| Then one seed of 500 did the same | A heartbeat that had waited for the local split was replayed, but the resignation after it had been dropped | A replayed message is followed by a probe |
| A stalled disk needed a 5 s timeout, and a slow one was never noticed | Liveness says nothing about speed | Stores compare their latency with their peers' and hand off: a write completes within 1.5 s of a stall |

The comparison first fired when all links slowed at once, because peers' reports lag by a round trip; the
onset now waits that long.
