// Package s3 serves the S3 API on top of package object.
//
// Invariants:
//  1. Every S3 request except a CORS preflight and an anonymous read is authenticated with SigV4.
//     Package policy decides each of its effects (evaluate).
//  2. A body is committed only after its length, signatures and checksums were verified.
//  3. A sub-resource, header, parameter or field that changes the meaning of a request is
//     honored or refused, also if it is empty or repeated (headerRules, parameterRules).
//  4. All checks of a request hold on one map, whose rights are recent (switchMap). The refusal of a signed request is
//     confirmed against a refreshed map.
//  5. A response that fails after its headers were sent aborts the connection.
//
// docs/s3-compatibility.md describes the behavior that clients see, and docs/limits.md the limits of requests.
//
// # Refused requests
//
//   - A header or parameter with two different values, or a parameter of another operation, gets 400 InvalidArgument.
//     Repeated ETag conditions and metadata form a list.
//   - An empty If-Match, or an empty ETag in DeleteObjects, gets 412. A write with another empty condition, an empty
//     checksum or a malformed date gets 400 InvalidArgument.
//   - So does an empty version ID, and an x-id of a copy or a multipart request without its source or upload ID. In
//     DeleteObjects an empty version ID fails only its key.
//   - An unsigned header that would cancel a signed one gets 403: Transfer-Encoding and Content-Length, If-Range and
//     Range, If-Match and If-Unmodified-Since.
//   - Content-Range, and an aws-chunked body without a streaming mode in x-amz-content-sha256, get 400
//     InvalidRequest. An upload with neither Content-Length nor Transfer-Encoding gets 411.
//   - An unknown element in DeleteObjects, a completion or a CORS configuration, a repeated one in an Object or a
//     Part, and a lifecycle filter whose And has fewer than two conditions, get 400 MalformedXML.
//   - A completion whose checksum has a suffix other than the part count gets 400 BadDigest.
//
// # Dates
//
// Until no later write of the key can have its date, a response's Date equals its Last-Modified: normally for at most
// 1.25 s, and for longer while the range commits nothing. A Date that is over a minute old comes with Age, so that
// SDKs do not sign with it.
//
// A version that becomes current again counts as modified since every other date up to its return. It also counts as
// modified since its own date if it was superseded within that second, or if undelete restored it. An
// If-Modified-Since that is over a minute in the future matches only an object with exactly that date. A gateway that
// has not received the cluster time answers uploads and forms with SlowDown.
//
// # Copies
//
// A copy onto its own key starts again if the key changes, for three attempts. Any other copy evaluates its source
// conditions on one version, and copies that version.
//
// Once a long copy has sent status 200, it stops about 2 s after its client disconnects, unless it has sent its
// commit. Its response has no x-amz-expiration, and its x-amz-version-id is already sent. If versioning is enabled or
// suspended before it commits, nothing is stored and the result is SlowDown.
//
// # Slow clients
//
// TCP reports a download's progress in steps of up to about 128 KB. The gateway checks a download after each write of
// up to 256 KiB, so a stalled one ends within 160 s.
//
// After it has refused an upload, a gateway discards the body, so that a client that reads only after sending gets
// the response. It resets the connection earlier, but not within 2 s, if the client falls below the minimum rate for
// 2 s, the gateway stops, or connections are scarce.
//
// Slow transfers divide a fixed share of the gateway's memory equally. A slow upload that exceeds its share is stored
// in shorter records, and a slow download is read in smaller pieces. A listing's page ends early while slow clients
// hold the memory for listings, or after 32 sequential reads of index ranges.
package s3
