// Package trace buffers the S3 requests of one gateway for the operators who trace them.
//
// Invariants:
//  1. Without a session, a request costs one atomic load.
//  2. A request never waits for a reader: records beyond a session's buffer are counted and dropped.
//  3. A session that is not read for SessionTimeout ends, so a lost client leaves no cost behind.
//
// docs/monitoring.md describes the output and its limits.
package trace
