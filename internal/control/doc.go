// Package control defines the protocol of the control group, which holds the cluster map and the
// extent table. Package server runs the group, and every node uses it through package client.
//
// Invariants:
//  1. A node publishes only maps of the cluster that its identity.Resolver accepts, and a control
//     group is created only while that resolver permits it.
//  2. A client's map only advances, and is at least as new as every row that a call has returned.
//  3. Liveness is local to one leader's term and is measured on the monotonic clock. A new or
//     resumed leader gives every node and writer a full timeout before it marks them as failed.
//  4. No decision of the leader is unsafe if it is late or wrong: the state machine checks versions,
//     and drives and index ranges enforce the fences.
//
// docs/operations.md describes the cluster time.
package control
