// Package schedule computes the control leader's decisions from an Observation. It performs no I/O.
// Each result is a set of replacement entities that carry the versions they were derived from, so
// a decision based on a stale map is rejected by the state machine.
//
// Invariants:
//  1. The drives and voters of a dark site are never replaced, unless an operator removed them.
//  2. A slot is not taken from a drive whose return would make an unreadable extent readable.
//  3. A drain or a rebalance keeps the old drive in its group until every extent is copied.
//  4. A voter is replaced only by a live spare in its own site.
//
// # Responses to failures and growth
//
// Event, and reaction:
//   - A node is silent for node_down_timeout (5 s): It is down. New extents avoid its drives.
//   - ... for voter_replacement_delay (20 s): Spares in its site take its control vote and its membership of an
//     index cell. While the other eight voters work, they wait 15 times as long, up to 5 minutes, so a reboot
//     copies no store. A node that returns before its spare has half of the ranges gets its membership back, at
//     most once a day.
//   - ... for rebuild_delay (15 min): Its slots are rebuilt on other drives of its site. If it returns,
//     rebalancing fills it again.
//   - A drive fails, disappears or is emptied: Its slots are rebuilt at once, lowest margin first.
//   - An index drive fails: Spares take the node's votes at once.
//   - More than half of a site's nodes are down: The site is dark. Nothing of it is rebuilt, and writes use
//     two-site codes. The delays start again when it returns.
//   - Drives or nodes are added: Slots move to them, then new groups are created. Index nodes form a new cell when
//     every site has three to spare beyond its reserve of one, plus one per 16.
//
// The delays also start again when the control leader changes. A slot is not taken from an absent drive while that
// drive's return could make unreadable data readable. A drive whose slot was taken is still read if a stripe needs
// it. While it is absent, such a stripe counts as unavailable and not as lost, and an open extent may wait for it:
// remove a node that will not return.
//
// # Limits of rebalancing
//
// Slots move until every drive's fill is within about 7% of its site's mean, in proportion to its capacity. That
// copies 1.0 to 1.5 times the minimum; the journal (journal/scaling-0.3.0.md) has runs on real processes. The
// limits, from a model of 16 nodes per site (go test ./internal/control/schedule -run GrowthEvens -v):
//
//   - A slot moves whole. Up to 2.5 times the capacity in one step stays within 7%; larger steps end up to 20%
//     from the mean, until new writes fill the new groups.
//   - Groups that release 0.1.0 created have equal sizes. Growth of such a cluster can end up to 17% from the
//     mean.
//   - A machine holds at most its share of each group's slots, so one with more than an eighth of its site's
//     capacity (12+12) stays emptier than the rest.
//   - Below 10% fill, the drives are balanced partly by the data that their groups will receive.
package schedule
