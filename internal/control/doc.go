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
// The cluster time is the median of the three sites' median clocks. If the clocks are up to a minute behind, it runs
// 10% slower until they agree. It ignores larger steps of running clocks. Control records it every 2 s, and after a
// restart of all nodes it continues from the later of that record and the clocks. No reset, step of more than a minute,
// or outage of control of more than two minutes counts toward a period. docs/operations.md has the runbook.
package control
