// Package nodewitness lets other nodes prove that a restarted store has lost nothing, when too few voters run for
// the rule of package proof, and contradict it when all its voters were restored. It needs neither control nor a clock. See journal/node-witnesses.md.
//
// # Registers
//
// While a group has at most six voters, as in the outage of a site, its stores keep their sync counters in registers
// in the memory of other machines. A store names those in its durable state, and then acknowledges no log sync until
// a write quorum of them holds it. The store's own site suffices for that quorum.
//
// After a restart, a read quorum of registers that hold no counter that the store lacks shares one with every write
// quorum. The store has then lost no sync that it acknowledged, and confirms its replicas without a leader.
//
// A register is never on a disk, so no restore brings back an old one. A register that its witness no longer has
// proves nothing, and therefore counts towards a write quorum.
//
// # Stop records
//
// Registers do not outlast a stop of the whole cluster. A store that stops cleanly after it last served with only five
// voters names storage nodes in a stop record. It acknowledges nothing more until enough of those have written to
// their drives that it has resumed. If all but one report that it has not, the stop was its last state.
//
// model_test.go checks both protocols.
//
// # Asynchronous witnesses
//
// Every node keeps the sync counters that it sees in a CounterTable. A response of the index or of control carries those of
// its store and of that store's peers, so a gateway has the counters of a quorum for each write that it has acknowledged.
// A store also sends them once a second to one of up to nine storage nodes, which writes the store's own to a drive. No
// commit waits for either.
//
// These counters prove nothing, but each was durable, so a store that lacks one was restored. Before anything may prove
// a store, it asks every node, and waits for one of its storage nodes, with a readable drive, in each of two sites. It
// keeps asking those that were silent or lacked a drive. A node also greets a store with its counters of it, which finds
// a process that has resumed from a snapshot. If the birth times of their files show that both the store and a witness are copies, only original witnesses
// count. See journal/asynchronous-witnesses.md.
package nodewitness
