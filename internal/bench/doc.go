// Package bench generates S3 load, measures it, verifies the answers and records a history.
// It works against any S3 service.
//
// Invariants:
//  1. In an open loop the schedule never depends on the responses, and latency counts from the scheduled
//     time. An operation that cannot be sent in time is a miss; it is never silently omitted.
//  2. Clients of one run exchange no messages. They share a seed and a start time.
//  3. Run returns only after every request has ended and was recorded, also when it is canceled.
//
// docs/benchmarking.md describes the workloads, the checks and the commands.
package bench
