# Restarting with a disk that may be old

## Problem

Raft assumes that a replica never forgets. A restored volume, a drive that lies about syncs or a damaged
WAL breaks that, and the replica cannot tell. One such replica per group must cost no committed write and
cause no stale read.

The damaged WAL is not hypothetical. Pebble 2.1.7 records a synced offset in each chunk to tell damage from
a torn write, but that offset omits full blocks (`writtenOffset` in `record/log_writer.go`). A bit flipped
at 35 KB of a 141 KB WAL went unreported in 2 of 80 runs, far from the last block, and the synced writes
after it were dropped.

## Protocol

1. A replica that was loaded from disk, created from a snapshot, or split from an unconfirmed parent
   ignores Raft until five other voters have reported their terms. It adopts the highest and casts no vote
   in it. Five of eight intersect the four others of any majority that it was part of.
2. It is *unconfirmed* until it applies an entry that contains its random nonce.
3. A candidate wins with six votes. With five, it asks those voters again, and wins if all five are
   confirmed and still hold their votes.
4. A heartbeat names an entry, by index and term, that the follower has acknowledged. A follower that lacks
   it says so, and the leader transfers the leadership.

Both halves of a joint configuration must satisfy 1 and 3. Replicas answer the poll while they are polling
themselves, so six restarted nodes recover without the third site.

## Where the first design was wrong

**Five confirmed votes are not enough.** This was found by reasoning through step 1, not by simulation:

1. A campaigns for term T. Only R hears it, and votes, as a confirmed replica.
2. R is rolled back. It polls five voters other than A, all in T-1, and follows the old leader.
3. The old leader commits an entry on R and four others. That also confirms R.
4. A's delayed requests reach the remaining three, which lack the entry and vote. With R's old vote A has five
   confirmed votes, and lacks a committed entry.

| Remedy | Why not, or why |
| --- | --- |
| Always require six votes | No election after a site plus a drive |
| Adopt the highest term plus one | Every restart deposes every leader, and terms can run further ahead unless pre-votes change too |
| Votes carry the incarnations that the voter has seen | Incarnations are random, because a counter rolls back too; a delayed old one cannot be told from a new one |
| Ask the five again after all have voted | Chosen. If R restarts before it answers, it does not answer; if afterwards, its poll meets one of the other four in term T. It costs one round trip, and only when exactly five voters are left |

**Comparing the heartbeat's commit index with the log's length is not enough.** A rollback can restore an
uncommitted suffix of an older term. The log is then long enough, and Raft commits the wrong entries. Hence
the term in step 4.

**Replacing a regressed replica under a new ID is unnecessary.** The only obstacle to repair is the leader's
`Match`, and a new term resets it. That must be safe anyway, since a leader change can hide a rollback. It
also needs neither a snapshot nor two replicas of one group on one store.

**Children inherit the doubt.** A store rolled back to before a split applies it again, and would start
children that have already voted or led. Children of an unconfirmed parent start at step 1.

## Evidence

Each rule was removed in turn, to see which tests notice.

| Removed | Failing tests |
| --- | --- |
| The term poll | `TestRolledBackReplicaGivesNoMajorityToDeposedLeader`, `TestRestartedReplicaPollsFiveTermsAndCastsNoVoteInHighest` |
| Six votes or a second round | `TestFiveVotesElectOnlyAfterAllAreCheckedAgain` |
| The term in heartbeats | `TestHeartbeatDoesNotCommitSuffixOfOlderTerm` |
| Doubt inherited by children | At first none. With a check for one leader per term in every test: `TestRollbackToBeforeSplitRecoversChildren`, `TestCrashDuringSplitLeavesParentOrAllChildren` |

The three-seed random simulation noticed none of these removals: the interleavings are too narrow. It is
evidence about convergence and ordinary faults; the scripted tests and the argument above are the evidence
for the protocol. There is no model-checked proof.

## Limits

With a site and a voter gone, a restarted survivor can reach only four others, and the group stops.
`Host.AttestStore` lets an operator vouch for the disk. Two rolled-back replicas in one group can lose writes.
