// Package proof holds the rules by which witnesses prove that a restarted store was not restored from a copy.
// It performs no I/O, and does not depend on which nodes are the witnesses of a store.
//
// A witness remembers the store's sync counter, and agrees if the store has that counter. Agreement alone proves
// nothing: the witness may have been restored too, or may have been unreachable since the copy was taken. A store is
// proved only if no quorum can have committed an entry with it that all the agreeing witnesses have missed.
//
//   - IsProvedByAllSites trusts no single witness, and so needs nearly all of them.
//   - RunningWitnessCount witnesses that have not restarted were not restored. They suffice if the store has pinned
//     them, which is its promise to acknowledge nothing while IsHiddenFrom is true.
//
// model_test.go checks both rules. See journal/rollback-evidence.md.
//
// # Rollback evidence
//
// Every log sync advances the store's sync counter, and an idle store syncs once a second. Its peers record the
// counter with their own syncs, and the node writes it to one data drive a second. Those peers and drives are the
// store's witnesses. The commit path gains no sync, and idle ranges stay idle. Each start counts separately, so a
// restored store cannot catch up with a recorded counter.
//
// At a restart, and the store is:
//   - A peer, a data drive or another node has a counter that the store lacks: Rolled back. It is moved to corrupt/ once each of
//     its groups has six other current voters. With fewer it stays, unproved, and a leader refills it.
//   - Eight of the nine voters agree, the store included, or all agree whose nodes still have their stores:
//     Proved, unless its record of absent peers shows that those with the last writes may all have been restored
//     with it.
//   - Four of its pinned witnesses agree, and have not restarted since it pinned them: Proved.
//   - A read quorum of its registers and five voters agree: Confirmed, with all its replicas.
//   - None of these: Unproved, also after further restarts, until more witnesses return, its replicas are
//     confirmed, or an operator attests it.
//
// Each proof also waits for the survey of the asynchronous witnesses; see package nodewitness.
//
// Two sites alone prove no store: one of them may have committed writes with the third, and have been restored
// since. Voters prove a store only for their own groups, which matters while a range moves to another cell or a
// voter is replaced.
//
// A store records a peer as absent after 1 s of silence, but only while it has a quorum, so a power loss records
// nothing. Unless all nine voters agree, the answers of the voters that were not absent must come from more than
// one site and one voter, or one must come from a store that is itself proved or confirmed and was never rolled
// back. A stop of the nodes one by one leaves five such voters. If those are a site and two more, both of the two
// must return, if only with an empty store, unless the stores have stop records.
//
// A store that hears only four or five peers pins them. It accepts a returning peer only once all but three of
// those have witnessed the return, which takes about half a second.
//
// A store sends a silent peer no later counter than the last one, so a process that resumes from a snapshot of its
// memory cannot catch up with its witnesses either.
//
// # Witnesses in an outage
//
// From cluster version 6, about 1.5 s after three voters of a group have failed, its stores keep their sync
// counters in registers in the memory of other machines, in all racks and preferably on storage nodes. A store
// then acknowledges a sync only once a write quorum of the registers has it, which adds a round trip within its
// site. After a restart, a read quorum shows that it has lost nothing. Neither step needs control. Within a
// second, a store replaces the witnesses that fail or restart.
//
//	Machines per site   Registers in the store's site + the other   Write quorum
//	3                   2 + 3                                       2, or 1 with five voters
//	4 or 5              3 or 4, + 3                                 2
//	6                   5 + 3                                       3
//	7 or more           6 + 3                                       4
//
// Registers do not survive a stop of the whole cluster. A store that stops cleanly after serving with only five
// voters therefore writes a stop record, which names four or five storage machines of each site. It writes none
// while it has a quorum and too many of those are down. Before it acknowledges anything again, three of them in
// each of two sites, or as many in three, write its resumption to their drives. A machine with a hung drive, or
// without most of its drives, does not count. If all but one have no resumption, eight voters prove the store.
package proof
