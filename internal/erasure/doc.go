// Package erasure defines the erasure codes of extents and the durability rule. It performs no I/O.
//
// Invariants:
//  1. Geometry.IsDurable is the only implementation of the durability rule: for every site, at least
//     k+1 shards are synced outside that site.
//  2. With local parity, slots 3t to 3t+2 form a triple, one slot per site, in which each shard is
//     determined by the others. Any k slots that include no complete triple determine the stripe.
//     With Reed-Solomon, any k slots do.
//  3. A column that holds the same byte in every slot is a code word (a constant polynomial), so
//     reconstruction also reproduces replicated fields such as unit headers.
//
// # Local parity
//
// The codes have local parity. Slots form triples, one slot per site, and any two shards of a triple give the
// third, so a degraded read costs two units at any width. Any k slots without a complete triple are independent,
// and decode the stripe. Failures in all three sites at once therefore weigh more than with Reed-Solomon: these
// codes survive the loss of one rack in every site if each site has four equal racks.
//
// The code is narrower if a site has fewer machines than slots. A writer also omits a site in which a drive is
// full, if every group has one. Extents written without a site are re-encoded after it returns or has space, and
// so are extents in which the scrubber finds wrong parity.
package erasure
