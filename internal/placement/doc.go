// Package placement decides which drives and nodes hold what. It performs no I/O, and all
// randomness is injected.
//
// Invariants:
//  1. A placement group is an ordered list of distinct drives, and slot i is in site i mod 3.
//  2. A voter set (the control group or an index cell) is nine distinct nodes, and member i is in
//     site i mod 3.
//  3. The choice of voters is a deterministic function of the set of candidates, so every node
//     derives the same initial voters from the same configuration.
//
// # Groups and rebalancing
//
// A gateway appends its stripes to an extent, which is one shard file on each drive of a placement group. Each
// position in a group is a slot, and each site has a third of the slots. A drive is in about 8 groups for ingest
// and 8 wide ones. Group sizes range from 75% to 125% of the mean, which lets the rebalancer even out the drives.
// The rebalancer first moves the slots that exceed a group's limit per machine or rack, such as those rebuilt
// during a rack's absence, to drives that are at most 5% above their site's mean load. A machine or rack that is
// too small for a slot of every group is filled to at most 10% above it. The files of a moved slot stay for
// quarantine_period, so destinations are chosen by their reported free space, less the pending copies. A move of
// the rebalancer takes at most half of the space that its destination has for clients.
//
// Rebalancing follows the bytes of each slot. For an hour after a slot has lost 2.5% of the mean drive's load, it
// moves a slot only if that also evens out the sizes of the drives' groups, as it does for added drives.
package placement
