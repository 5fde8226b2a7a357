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
// # Planning
//
// tristore plan runs the cluster's placement code on a topology, given by --config or by counts. With counts,
// every machine has the index role; 39 index machines would form four cells:
//
//	$ tristore plan --nodes-per-site 300 --drives-per-node 10 --drive-size 1TB --put-rate 160
//	Code                          84+60 in 500 placement groups
//	  Until repacked              18+18 in 500 placement groups
//	Index cells                   93
//	Capacity                      5.12 PB usable of 9 PB raw, before reserves
//	  Overhead                    3.68 PB of parity, 28.4 TB of padding and checksums
//	  Repacking backlog           up to 1.11 TB; with the quarantine it occupies 8.31 TB raw
//	Tolerates                     any 19 drives, or any site and any 12 more drives, once fully written
//	Scenario                      one site is down and 150 random drives of the others fail at once
//	  Any object unreadable       0.035% in 100000 trials; 0.0299% by formula
//	  Any not yet repacked        0.0643% by formula
//	  Expected share of objects   6e-07
//	  Rebuild                     4h41m52s, with 46.5 Gbit/s in each direction between sites
//	  The same with all sites up  3h22m55s, with 49.3 Gbit/s in each direction between sites
//	Rebuild of one drive          50m44s, with 1.31 Gbit/s in each direction between sites
//	Rebuild of a site             5h31m9s, with 604 Gbit/s in each direction between sites
//	  Within rebuild_deadline     7.0d, with 19.8 Gbit/s in each direction between sites
//
// The figures are for repacked objects of --object-size (160 KB). Rebuild times are lower bounds, for full drives
// that each spare --repair-rate (48 MiB/s). Links are unlimited without --repair-link-rate and
// --repair-inter-site-rate; Performance has examples.
package placement
