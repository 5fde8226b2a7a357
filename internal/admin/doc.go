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
package admin
