// Package schedule computes the control leader's decisions from an Observation. It performs no I/O.
// Each result is a set of replacement entities that carry the versions they were derived from, so
// a decision based on a stale map is rejected by the state machine.
//
// Invariants:
//  1. The drives and voters of an unavailable site are never replaced, unless an operator removed them.
//  2. A slot is not taken from a drive whose return would make an unreadable extent readable.
//  3. A drain or a rebalance keeps the old drive in its group until every extent is copied.
//  4. A voter is replaced only by a live spare in its own site.
//
// docs/operations.md lists the responses to failures and growth, and docs/limits.md the limits of rebalancing.
package schedule
