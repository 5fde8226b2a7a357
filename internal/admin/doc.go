// Package admin serves the operator API that package adminapi defines. It stores nothing: every
// answer comes from control, the index, the drives and the gateways, so any control node can give it.
// The other nodes answer as far as the rights of their roles reach.
//
// Invariants:
//  1. The caller authenticates requests before Handler sees them.
//  2. A secret key leaves the cluster once, in the response that creates it.
//  3. A change of the topology commits only if no other one has committed since its guard approved it.
//  4. Whatever shortens a period that protects data, forces an erasure, accepts data loss, resets the cluster time or
//     grants the bypass of governance retention needs the admin certificate.
//
// docs/operations.md describes the commands and their guards, and docs/monitoring.md the admin listener.
//
// # Guards
//
//   - A voter is live if its leader reports that very store as caught up, and the store reports its replica as
//     confirmed and verified. A running node with an empty index drive is not.
//   - A drive counts only if its node finds it in its directory during the request. A slow drive does not count
//     toward the writes that must continue, and drives that share a device count as one.
//   - Every guard needs the control leader, and while a range has no leader, any index node may be one of its voters.
//   - A slot with a damaged block counts as missing in the whole extent, but its other blocks may be needed. While
//     such slots could make an object unreadable, no stop is safe.
//   - No stop is safe if it leaves two voters running that cannot reach each other, or a cell with fewer than five
//     live voters that have free space.
//   - An open extent counts as the weakest stripe that could have been acknowledged, although the margin of the
//     status counts it as fully written. One that was open when a site went down makes every stop in its group unsafe
//     until it is sealed.
//   - If that makes the stop safe, a request for maintenance first seals those extents and hands the targets' votes
//     to spares. The target becomes the next spare. No drain or balancing moves a slot to a node in maintenance.
package admin
