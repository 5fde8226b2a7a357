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
//
// # Client
//
// Flags override the target file, which overrides the environment. Each request goes to the less busy of two random
// endpoints. An endpoint that has finished none of its requests for a second is avoided. Two consecutive connection
// errors, timeouts or failed reads eject an endpoint until it answers a probe. An idle connection that the server has
// closed is not reused. The parts of an upload go through one endpoint. The ETag is compared with the MD5 for one in
// 64 PUTs up to 1 MiB.
//
// A phone's bandwidth has a Pareto distribution, by default with a mean of 82 KB/s. A stall or disconnect comes at a
// random offset in the first 256 KiB, so a shorter exchange can end before it. In a closed loop, phones arrive 2 ms
// apart and disconnect when the step ends. An abandoned request is in the history, with an unknown outcome, and not
// in the summary.
//
// A history can be checked alone on its own machine, which skips only the contended keys and the keys of other
// clients. The clock uncertainty does not weaken the check among the operations of the machine that wrote a key.
package bench
