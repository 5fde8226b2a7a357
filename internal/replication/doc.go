// Package replication runs many Raft groups on one Pebble store.
//
// One goroutine, the event loop, owns every RawNode and all mutable replica state. It hands log
// writes of all groups to one log writer and its syncer, which batch them, and committed commands to a
// few apply workers. Everything that it sends to a peer in one iteration is one envelope.
//
// Raft's clock is unused. Stores exchange liveness heartbeats; a follower trusts its leader for as
// long as the leader's store is live, and a leader sends heartbeats only to replicas that lag.
// An idle group therefore costs no messages and no timer. No timeout affects safety.
//
// Host and replica consist of components, each with its own state and a pointer to its owner. stateTable defines
// what a replica may do. Package logstore holds the stored formats. Packages election, liveness and proof hold the rules
// that need no I/O.
//
// Invariants:
//  1. The key spans of a store's replicas never overlap, and a store has one replica of a group.
//     A replica is created whole: by bootstrap, by a split, or from a snapshot.
//  2. A view's rows belong to the view's descriptor.
//  3. No entry or vote is acknowledged before it is synced, and nothing at all after a failed write.
//  4. A replica that may have lost state, because it was loaded from disk, created from a snapshot
//     or split from such a replica, takes no part in Raft until it has polled its peers' terms, and
//     is unconfirmed until it applies an entry proposed later. See package election.
//  5. Voters change only by same-site swaps in joint consensus, after the learners have caught up.
//  6. A replica is deleted only on the evidence of a committed descriptor that has removed it.
//
// docs/raft.md has what an operator must know about witnesses and restores.
//
// # Changes of voters
//
// Voters change only by swaps inside a site, in joint consensus, after the new replicas have caught up and are
// confirmed. Live voters are swapped together. The replacement of a dead one waits for no other. A follower in the
// recipient's site sends an index snapshot if one can, at 32 MiB/s while the leader has requests.
//
// # Failover
//
// A follower pings an index leader that has had requests and is then silent for 60 ms, or that a gateway asks
// about. The timeout is 50 ms plus the lowest and the highest recent round trip to that store, and at least 100
// ms. The survivor with the longest log then campaigns, and wins only if a majority finds the leader silent too,
// so a lost packet causes no election. Gateways send their requests to a candidate once it has won its pre-vote. A
// store that stalls raises its own timeout, by up to 0.5 s for about a minute. If the other stores of its site are
// silent too, the timeout is 60 ms, or about 120 ms for sites that are 70 ms apart. No safety rule depends on a
// timeout.
//
// A gateway finds a site silent when its drives lag at least 100 ms behind those of both other sites. It then
// reads and writes without that site, and looks for new index and control leaders without a further timeout. It
// writes to the site again 2 s after its return at the earliest, on connections that have left TCP's slow start.
//
// # Writes
//
// A gateway sends a mutation to the leader. If that is in a distant site, it also subscribes to its results at a
// follower in its own site. The voters of both sites copy their acknowledgments to that follower, which commits by
// Raft's rules, applies the entry and answers. A commit thus takes one round trip between sites from every site.
// The gateway takes the leader's answer, one round trip later, if the follower is late or overloaded, during a
// split or a change of voters, and before cluster version 6. Of tristore_index_client_remote_mutations_total,
// followers have answered tristore_index_client_follower_results_total.
//
// # Reads
//
// A leader confirms a read with a Raft round, without the followers whose committed entries differ from its own.
// It then waits for the uncommitted entries that affect the read's keys, which a follower may have acknowledged.
// Any other confirmed and verified replica can serve a get or a listing by a quorum read:
//
//  1. After the read has arrived, the replica asks the voters for the last positions of their logs. Only confirmed
//     voters respond.
//  2. It waits until the logs of a majority, of both halves of a joint configuration, are prefixes of its own, by
//     their hash chains.
//  3. While its log has an unapplied split, membership change or other host command, it waits, and repeats step 2
//     under the new descriptor.
//  4. It waits until the last unapplied entry that affects the read's keys, if any, is applied or overwritten.
//     Then it reads its rows.
//
// This is linearizable, and uses no clock. A write that completed before the read is on a majority, which shares a
// voter with the majority of step 2. That voter is confirmed, so it has not lost the write. The replica's log
// therefore holds the write too, and step 4 finds it there. If a later configuration or the child of a split
// committed the write, then the first change of the descriptor was committed under the replica's own
// configuration, and step 3 finds that change. The rows hold only committed entries, so no read returns a write
// that can be lost.
//
//   - Case: Sites are at least 5 ms apart. A gateway reads from: One store in its site for each range, preferably
//     a busy leader. Round trips between sites: 1.
//   - Case: Otherwise. A gateway reads from: The range's leader. Round trips between sites: 1 or 2.
//   - Case: The leader is unknown. A gateway reads from: A replica in its site. Round trips between sites: 1.
//   - Case: A read has taken twice the average, and at least 15 ms more. A gateway reads from: Also another
//     replica in its site, then one in another site. A store is the last choice while it is late or slow. Round
//     trips between sites: 1, then 2.
//
// During an election, a read still waits if its key is in the failed leader's last entries, or if its replica
// lacks entries that most survivors have.
//
// # Cross-checks
//
// From cluster version 6, no result that depends on the rows of a key rests on the memory of one store.
//
//  1. The serving replica sends the read, and the position of its last applied entry, to a peer in its own site.
//     The peer applies that entry too, and returns a digest of the read and of its own result. A peer that has not
//     answered after four times the usual latency, which is between 40 and 160 ms, is hedged by the next one, and
//     finally by other sites. Until it answers, other sites take precedence over it.
//  2. If the digests differ, the peer may only be ahead. The serving replica then keeps a view after each entry,
//     asks again, and reads in the view that has the peer's index. One repetition therefore suffices, however
//     often the rows change.
//  3. If they differ at one index, a consistency check starts, which replaces the wrong rows. The read succeeds if
//     another peer confirms it. Otherwise the gateway repeats it.
//  4. The gateway compares the digest with the read that it sent and the result that it received.
//
// For a write, every replica keeps a digest of its results for five seconds, and the one that answers asks a peer
// whether it has the same, once per entry. A result that no peer confirms counts as unknown, and the gateway
// repeats the write under the same identity. For the success of an unconditional PUT or delete, the leader asks
// only once after each change of the range's epoch floor or of the bucket's state, whose digests the check
// includes.
//
// This adds a round trip within the site. It crosses to another site only if both other replicas of the site fail
// to answer.
//
// # Rounds
//
// A round is one batch of log entries that a leader sends to its followers. A busy leader starts one every third
// of its commit latency, and at least every 10 ms. Between distant sites the interval is 60% of the round trip, up
// to 12 ms. From about 1,300 requests a second on it falls, to 6 ms. With 10 ms or more between sites, only its
// fastest quorum and the followers that a quorum read or a follower's answer needs get each round at once. The
// other followers get theirs every 28 ms, which is also about what a failure in that quorum adds to a commit. A
// busy leader syncs once per round, just before it, and that round acknowledges the entries of other leaders.
// Followers without reads apply their entries every 100 ms or 32 KiB. A busy store reads about 50 MB of log a
// second for followers that have returned.
//
// # Elections
//
// Raft assumes that a voter never forgets a vote or an entry, and a store that was restored from a copy has
// forgotten both. A restarted replica therefore first asks the other voters for their terms (a term poll), so that
// it does not vote twice in one term. It is confirmed once it has applied a new entry, or if its group split off
// from a replica that was confirmed in this run. It is proved if it is confirmed, or if evidence outside its
// directory shows that its store is current.
//
// A term poll and an election each need six proved voters, or five confirmed ones. That tolerates the rollback of
// any number of unproved replicas, and of one more that appears proved. A candidate with a majority asks its
// voters again whether they still hold their votes, which adds a round trip to every election and leadership
// transfer.
//
// Running voters, and result:
//   - Six that have restarted, with proved stores: They elect a leader.
//   - Five confirmed, and any others: They elect a leader, and the others rejoin.
//   - Five proved, not all confirmed, and any unproved ones: The group waits for another proved voter, or for
//     tristore admin attest.
//
// # Contradicted replicas
//
// A replica compares every append, heartbeat, snapshot and removal with its committed entries, by term and
// proposal ID. A snapshot lists the changes of the term for that purpose, with the hash chain at each. A replica
// that is more than about 16,000 terms behind cannot be compared, and counts as conflicting. Once two voters
// report that they have served after an undetected rollback, the replica also keeps the entries whose commit it
// has not learned.
//
// Two histories that have changed their voters can drop each other's messages. A replica without a leader
// therefore asks the voters' stores every 5 s, whatever their replica IDs, and compares its entries with those of
// any replica that has a leader. It also asks the voters that the answers name.
//
// On a conflict the replica stops, also across restarts, and keeps its rows and log. Its node tells control, which
// suspends all deletions until an operator has chosen a history.
//
// # Verification
//
// A restarted replica is unverified. It votes, appends and applies, but serves no read, accepts no proposal and
// sends no snapshot, and neither do the children of its splits. Two checks verify it, and neither scans its rows:
//
//  1. The store is complete. Every write adds to a ledger (docs/formats/replication.md) in the same atomic batch.
//     A store that holds a write but lacks an earlier one is corrupt, whichever files were lost. This check needs
//     no peer, so it also finds several stores that were damaged alike.
//  2. A majority has the same history. The replica compares a hash chain over its log entries with the other
//     voters', as far as each has them. This takes one round trip and needs no leader. A leader hands off until it
//     passes. If a majority disagrees, the replica is contradicted and keeps its rows.
//
// A snapshot has any wrong row of its sender, so its recipient asks for a consistency check, which reads the range
// on every replica. A learner serves nothing, and is not promoted, until it has matched a majority of the voters.
// A voter that has lagged serves meanwhile, because the check can depend on it, but it and its sender do not confirm each other.
//
// No ledger covers rows that release 0.1.0 or 0.2.0 wrote. After the upgrade, each group therefore runs one
// consistency check, which reads all its rows, before it serves. That needs five voters that can catch up without
// a snapshot. A replica that differs is logged, counted in diverged_replicas_total and refilled.
//
// Block checksums find later damage inside a table when it is read. A table that was exchanged for another valid
// one lacks the fingerprint (docs/formats/replication.md) that the store records within a second of its creation.
// The store compares it at a start, whenever it opens the table, and for 64 tables a second. A cross-check or the
// periodic consistency check finds other wrong rows with valid checksums: those that were corrupted in memory, or
// that another program wrote.
//
// # Tests and benchmarks
//
//	go test ./internal/replication -run Simulation -simulation.seed-count 500
//	go test ./internal/replication/election -v -model.large -timeout 30m
//	go test ./internal/replication/proof ./internal/replication/nodewitness -v
//	go test ./internal/pebblestore -run CrashedStore -crash.seed-count 300
//	go test ./internal/pebblestore -run DamagedFiles -damage.seed-count 200
//	go test ./internal/replication -run '^$' -bench 'Propose//rate=80000$' -benchtime 320000x
//	go run ./test/measure cost -executable ./tristore -data-dir /tmp/cost -pause-site   # or -pause-node, -starve-node
//
// The simulation runs 18 stores through crashes, partitions, rollbacks, splits and cell moves, and checks that the
// history, with quorum reads at random replicas, is linearizable and that all replicas converge. A seed fixes the
// random choices but not the goroutine schedule.
//
// The election's model checker visits every state of its Go code around an abstract Raft log, with crashes,
// rollbacks, and lost, repeated and delayed messages. It checks for two leaders in a term, a lost commit and a
// stale read. Its largest groups have nine voters with one restart, and seven with two. scripts/check-mutations
// removes each rule and requires a counterexample.
//
// The model of the rollback evidence tries every combination of a site outage or other partition, a commit, and a
// restore of up to a site and a machine. That of the registers tries every order of syncs, restarts, restores and
// changes of the witnesses.
//
// The crash test copies a store's disk before random file operations, as a power loss or a killed process would
// leave it. Each seed runs on a healthy disk, and on disks whose syncs, reads or all operations begin to fail with
// EIO. A failed store must close, and its disk and every copy must open with the store's identity and all
// acknowledged rows.
//
// The damage test removes, truncates, corrupts and rolls back random subsets of a store's files, 100 for each
// seed. The store must open without a gap in its rows, or start empty.
//
// # Responses to faults
//
//   - A leader's node dies, pauses or is cut off. Ranges with requests elect new leaders in about 0.25 s. Idle ranges
//     and control do so after 1 s of silence, or after 0.4 s if its address refuses connections.
//   - A leader's disk or link is slow. It hands off its groups that have requests once its latency has exceeded twice
//     its peers' plus 60 ms for 0.5 s, and declines new ones until 5 s after that ends.
//   - A leader stalls often, or its disk takes 10 ms more than twice its better peers'. The same, after about 0.5 s.
//     It prefers an idle store of its site as the successor.
//   - A group is offered more than it commits. The leader keeps less than a second of work in its log, and refuses
//     the rest. After three failovers or hand-offs in 5 s, only a dead leader is replaced for 10 to 30 s.
//   - The control leader has heard fewer voters than another voter for 3 s. It hands off its leadership to that
//     voter.
//   - An index leader has not reached control for 5 s, and another voter has. It hands off its leaderships, so that
//     the change log continues.
//   - A store was rolled back. Its witnesses contradict it, and it is moved to corrupt/ and starts empty. One
//     undetected rollback per group at a time is tolerated too.
//   - A store is empty. It has a new identity. Its replicas join as learners and replace the old ones.
//   - A store belongs to another cluster, node or role. It fails alone and keeps its rows. Messages, descriptors and
//     snapshots of another cluster are ignored.
//   - Another directory is mounted over an open store. The store fails within 1 s, or when it next syncs, opens,
//     creates or removes a file. It acknowledges no further sync.
//   - A WAL of an open store is deleted, replaced, truncated or rolled back. The next sync finds that, and is not
//     acknowledged. The store flushes its memtables, fails, and reopens with all its rows.
//   - A table, MANIFEST or marker of an open store is deleted, replaced or truncated. The store checks 1,024 files a
//     second, and fails. If it then lacks rows, it is moved to corrupt/ and starts empty.
//   - A replica is told of its removal. It logs that and stops. It deletes its rows only when, for each of its keys,
//     a quorum of the present voters report verified replicas. One suffices for a range that split off and still has
//     this store as a member, because it then sends a snapshot. If their history conflicts with its own, it becomes
//     contradicted.
//   - A read, write, sync or compaction fails, or the directory is deleted. The store stops and acknowledges nothing
//     more. The process continues, a spare takes the node's votes, and the store is reopened every 2 s.
//   - The index drive hangs during a start. The node starts without its stores, after 10 s if it cannot read the
//     directory, and otherwise after 1 minute for each. They count as failed until they open.
//   - The process has no free file descriptor. A store that must open a file waits, and logs a warning. Neither it
//     nor a data drive fails.
//   - No sync completes for 2 minutes. The store fails, and a spare takes the node's votes. It reopens once the drive
//     answers.
//   - Compactions lag by 200 sublevels of Pebble's level 0. Writes stall until compactions catch up or the store
//     fails.
//   - Any files of a store are missing, truncated, corrupt or rolled back. If a checksum or the check of its
//     completeness fails, the store is moved to corrupt/ and starts empty. If it lacks only its latest writes, that
//     is a rollback.
//   - An index or control replica's rows differ from the majority's. The consistency check, once per audit_period,
//     marks it. It then serves nothing, also after a restart, until a snapshot has replaced its rows.
//   - A replica lags by more than 64 MiB of log. It receives a snapshot. The install of one larger than 2 MiB flushes
//     the store's memtable, while other groups continue to commit.
//   - Less than the reserve is free: 2% of the drive, at least 256 MiB, at most a quarter. The store reports low
//     space, takes only the snapshots of voters that fit, retains less log, and compacts after deletes, which continue.
//     With half of the reserve spent, the only such store of its groups follows them only while they need it.
//   - A virtual machine resumes from a snapshot of its memory. The witnesses that have heard it since refuse its
//     messages. Its stores are moved to corrupt/ and start empty. If most voters resume, see Host.CheckCaller.
//
// Nothing cross-checks a few variables of a store: those of Raft, its clock, and the key span by which a leader
// accepts an unconditional write. Its epoch floor and bucket state are checked against its map, which has a change
// about a second later.
package replication
