# Restarting with a disk that may be old

## Problem

Raft assumes that a replica never forgets. A restored volume, a drive that lies about syncs or a damaged
WAL breaks that, and the replica cannot tell. Rollbacks are correlated, since an operator restores a whole site. Any number of
replicas whose stores are not proved current, and one more that appears proved, must cost no committed write and
cause no stale read.

The damaged WAL is not hypothetical. Pebble 2.1.7 records a synced offset in each chunk to tell damage from
a torn write, but that offset omits full blocks (`writtenOffset` in `record/log_writer.go`). A bit flipped
at 35 KB of a 141 KB WAL went unreported in 2 of 80 runs, far from the last block, and the synced writes
after it were dropped.

## Protocol

The rules are in `internal/replication/election`. A replica is *proved* if its store is, or if it is confirmed.
*Enough witnesses* are six proved voters or five confirmed ones, the asking replica included.

1. A replica that was loaded from disk, created from a snapshot, or split from an unconfirmed parent
   ignores Raft until enough witnesses have reported their terms. It adopts the highest and holds no vote in it.
2. It is *unconfirmed* until it applies an entry that contains its random nonce.
3. Votes repeat the candidate's nonce. Once it has a majority, its own durable vote included, it asks each voter
   whether it still holds its vote, and wins when enough witnesses do.
4. A heartbeat names an entry, by index and term, that the follower has acknowledged. A follower that lacks
   it says so, and the leader transfers the leadership.

Both halves of a joint configuration must satisfy 1 and 3. Replicas answer the poll while they are polling
themselves, so six restarted nodes recover without the third site.

## Where the first design was wrong

**Not every replica from a snapshot may have forgotten something.** A voter that missed a split received the child as
a snapshot, and was unconfirmed in it. After the loss of a site and a drive, the child then had four confirmed voters and
served nothing, although none had restarted. Now a store remembers the spans of its confirmed replicas: a group that starts
strictly inside one was created during this run, so its first local replica is confirmed, and holds no vote in the first
leader's term. Confirming it on any proved store was rejected, because one such proof may be wrong.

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
| Ask the five again after all have voted | Chosen. If R restarts before it answers, it does not answer; if afterwards, its poll meets one of the other four in term T. It costs one round trip. At first, six votes skipped it |

**Comparing the heartbeat's commit index with the log's length is not enough.** A rollback can restore an
uncommitted suffix of an older term. The log is then long enough, and Raft commits the wrong entries. Hence
the term in step 4.

**Replacing a regressed replica under a new ID is unnecessary.** The only obstacle to repair is the leader's
`Match`, and a new term resets it. That must be safe anyway, since a leader change can hide a rollback. It
also needs neither a snapshot nor two replicas of one group on one store.

**Children inherit the doubt.** A store rolled back to before a split applies it again, and would start
children that have already voted or led. Children of an unconfirmed parent start at step 1.

## Several rollbacks

The first protocol masked one rollback: five responses ended a poll, and six votes an election.

| Rule | Result |
| --- | --- |
| Five proved voters; or six present, of which five are proved | A commit on three absent voters, one unproved and one wrongly proved is lost. |
| Six proved or five confirmed | Chosen. It keeps the restart of two sites, elections with a site and a voter down, and the return of a restored site. An unproved voter counts like a dead one. |
| Six votes of proved, or even confirmed, voters skip the second round | Unsafe. Voters vote and are rolled back one after another, so that no poll meets the new term. With votes from confirmed replicas only, the search found nothing at five voters, and a lost commit at seven, with two rollbacks, in 13 steps and 7.9 million states. |
| A second round in every election | Chosen. With 20 ms between sites, a leadership transfer takes 51 ms and not 31, in virtual time. |
| Start the second round again at each further vote | Unnecessary, and removed. Once a majority has reached the term, every later poll finds it. |

Writing the model exposed two defects of the first protocol, and the search reproduces each without its fix:

- **Votes of an earlier run.** A campaigns for term T with a committed entry, and its requests are delayed. It is rolled
  back, polls T-1, and campaigns for T again without the entry. The old requests arrive, and their votes elect it.
  One rollback suffices. Votes now repeat the nonce of the run.
- **A stored vote of the highest term was kept.** A replica votes for B, is rolled back, votes for A, and is restored to the
  first copy. A's entry confirms it, and it then passes B's check: two leaders. The poll now withdraws the vote.

## Model checking

`model_test.go` searches breadth first over the production `Machine`, with an abstract log and terms 1 to 3. A TLA+
specification would have been a second copy of the rules. A restart is a crash, or a rollback to any term, vote and log
that exist; one rollback may appear proved. Replicas are renumbered by a key that ignores their IDs.

The first model delivered each term and check response in a step of its own. Leaving them in the network until one step
delivers enough of them reduced five voters with one restart from 161,883 states to 28,223, and seven from 1,582,230 to
108,412. Five voters with two restarts had not finished in 300 s, and now take 29 s.

| Voters | Campaigns | Entries | Restarts | Also | States | In every test run |
| --- | --- | --- | --- | --- | --- | --- |
| 5 | 3 | 0 | 0 | | 786 | yes |
| 3 | 2 | 0 | 1 | attestation, slow syncs | 10,788 | yes |
| 3 | 2 | 1 | 1 | | 55,835 | yes |
| 3 | 1 | 1 | 2 | | 87,432 | yes |
| 3 | 1 | 1 | 1 | entering, and leaving, a joint configuration | 58,777 each | yes |
| 5 | 1 | 1 | 1 | | 28,223 | yes |
| 3 | 2 | 2 | 1 | attestation, slow syncs | 583,088 | |
| 3 | 1 | 1 | 3 | | 1,074,667 | |
| 3 | 2 | 1 | 2 | | 2,677,527 | |
| 5 | 1 | 1 | 1 | joint configuration | 731,715 | |
| 5 | 2 | 1 | 1 | | 2,365,748 | |
| 5 | 1 | 1 | 2 | | 1,879,785 | |
| 7 | 1 | 1 | 2 | | 11,742,838 | |
| 9 | 1 | 1 | 1 | | 316,102 | |

None has a violation. The largest takes 271 s. `scripts/check-mutations` removes each rule:

| Removed | Voters | Steps | Counterexample |
| --- | --- | --- | --- |
| The term poll, the nonce of its responses, or adopting the highest term | 3 | 11 | A rolled-back leader is elected again in its term. With the other invariants off, not adopting the term gives a stale read in 7 steps. |
| No vote in the adopted term | 3 | 11 | A restarted voter elects a second leader. |
| Withdrawing a stored vote | 3 | 11 | Two leaders, as above. |
| The nonce of a confirmation | 3 | 8 | An old entry confirms a rolled-back replica, which wins without a commit. |
| Excluding unproved voters | 3 | 8 | Two rolled-back replicas are each other's witnesses, and the deposed leader commits. |
| The sixth proved voter | 3 | 10 | A wrongly proved voter ends its poll early, and wins the term in which it voted. |
| The second round after more votes than a majority | 5 | 11 | Two rolled-back voters hide a commit. |
| A majority before the second round | 5 | 9 | A voter is checked, rolled back, and helps the old leader before the others vote. |
| Checking that the vote is held | 5 | 10 | The case under "Five confirmed votes are not enough". |
| The candidate's own durable vote | 3 | 9 | It wins, crashes, is attested truthfully, and wins the same term. |
| The term of a vote | 5 | 10 | Votes of term 2 elect a second leader of term 3. |
| The nonce of a vote | 3 | 9 | A lost commit, as above. |
| Either half of a joint configuration | 3 | 8 | A commit by a leader that counts only that half is lost. |

The last row first gave no counterexample: while every leader counts both halves, either half intersects every commit.
The model's first leader therefore counts one half.

The model has no splits, snapshots, heartbeats or changing descriptors. Scripted tests cover those rules:

| Removed | Failing tests |
| --- | --- |
| The newest descriptor in a poll | `TestPollCountsVotersOfNewestDescriptor` |
| The term in heartbeats | `TestHeartbeatDoesNotCommitSuffixOfOlderTerm` |
| Doubt inherited by children | At first none. With a check for one leader per term in every test: `TestRollbackToBeforeSplitRecoversChildren`, `TestCrashDuringSplitLeavesParentOrAllChildren` |

A three-seed random simulation of the first protocol noticed no removal of a rule: the interleavings are too narrow.

## Limits

With a site and a voter gone or unproved, a restart of a survivor stops the group. `Host.AttestStore` lets an operator
vouch for the disk. Two rolled-back replicas of one group that both appear proved can lose writes. The search is
exhaustive only within its bounds.

## Elections and their tests in 0.4.0

### Elections

Raft assumes that a voter never forgets a vote or an entry, and a store that was restored from a copy has forgotten both. A restarted
replica therefore first asks the other voters for their terms (a *term poll*), so that it does not vote twice in one term. It is *confirmed*
once it has applied a new entry. So are the children of its later splits, also those that it receives as snapshots. It is *proved* if it is confirmed, or if [evidence](../docs/replication.md#rollback-evidence) outside its directory shows that its store is current.

A term poll and an election each need **six proved voters, or five confirmed ones**. That tolerates the rollback
of any number of unproved replicas, and of one more that appears proved. A candidate with a majority asks its voters
again whether they still hold their votes, which adds a round trip to every election and leadership transfer.

| Running voters | Result |
| --- | --- |
| Six that have restarted, with proved stores | They elect a leader. |
| Five confirmed, and any others | They elect a leader, and the others rejoin. |
| Five proved, not all confirmed, and any unproved ones | The group waits for another proved voter, or for `tristore admin attest`. |

### Tests and benchmarks

```sh
go test ./internal/replication -run Simulation -simulation.seed-count 500
go test ./internal/replication/election -v -model.large -timeout 30m
go test ./internal/pebblestore -run CrashedStore -crash.seed-count 300
go test ./internal/pebblestore -run DamagedFiles -damage.seed-count 200
go test ./internal/replication -run '^$' -bench 'Propose//rate=80000$' -benchtime 320000x
go run ./test/measure cost -executable ./tristore -data-dir /tmp/cost -pause-site   # or -pause-node, -starve-node
```

The simulation runs 18 stores through crashes, partitions, rollbacks, splits and cell moves, and checks
that the history, with quorum reads at random replicas, is linearizable and that all replicas converge. A seed fixes the random choices but not
the goroutine schedule.

The election's model checker visits every state of its Go code around an abstract Raft log, with crashes, rollbacks,
and lost, repeated and delayed messages. It checks for two leaders in a term, a lost commit and a stale read. Its
largest groups have nine voters with one restart, and seven with two. `scripts/check-mutations` removes each rule
and requires a counterexample.

The crash test copies a store's disk before random file operations, as a power loss or a killed process
would leave it. Each seed runs on a healthy disk, and on disks whose syncs, reads or all operations begin
to fail with `EIO`. A failed store must close, and its disk and every copy must open with the store's
identity and all acknowledged rows.

The damage test removes, truncates, corrupts and rolls back random subsets of a store's files, 100 for each seed.
The store must open without a gap in its rows, or start empty.
