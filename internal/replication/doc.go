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
package replication
