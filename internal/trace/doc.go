// Package trace buffers the S3 requests of one gateway for the operators who trace them.
//
// Invariants:
//  1. Without a session, a request costs one atomic load.
//  2. A request never waits for a reader: records beyond a session's buffer are counted and dropped.
//  3. A session that is not read for SessionTimeout ends, so a lost client leaves no cost behind.
//
// # Output and limits
//
// Each line is a completed S3 request: time (UTC), request ID, gateway, client, operation, status, duration,
// bytes, key and error. The gateways apply the filters. Every half second they return up to 1,000 requests each
// and 10,000 in all; the rest are counted on standard error. Eight traces can run at once. Without a trace, a
// request costs one atomic load.
package trace
