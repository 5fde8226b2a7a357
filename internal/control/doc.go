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
// # Cluster time
//
// The cluster time is the median of the three sites' median clocks. It never steps back by itself: if the clocks
// are up to a minute behind, it runs 10% slower until they agree. It ignores larger steps of running clocks.
// Control records it every 2 s, and after a restart of all nodes it continues from the later of that record and
// the clocks.
//
// If health shows CLUSTER_TIME_DIFFERS, synchronize the clocks. If they are right, as after the correction of a
// cluster that started with clocks ahead, run:
//
//	tristore admin time reset
//
// The command works while S3 signatures fail. It is refused unless two sites and your machine agree within a
// minute; --force ignores your machine. Objects that were written while the time was ahead keep their dates, and
// overwrites get earlier ones. If-Modified-Since detects such an overwrite only until the time reaches the old
// date, and If-Unmodified-Since never does, so purge caches that hold those dates.
//
// A node whose monotonic clock jumps ahead has a wrong time until its next heartbeat. The ranges that it writes to
// meanwhile date all their writes by that time, until it is reached or you run the reset. Health does not show
// this.
//
// No reset, step of more than a minute, or outage of control of more than two minutes counts toward a quarantine,
// an upload's age or a lifecycle rule. Those end later instead. A rule with a Date that is put again follows a
// step once that has lasted 30 days.
package control
