// Package s3 serves the S3 API on top of package object.
//
// Invariants:
//  1. Every S3 request except a CORS preflight and an anonymous read is authenticated with SigV4.
//     Package policy decides each of its effects (evaluate).
//  2. A body is committed only after its length, signatures and checksums were verified.
//  3. A sub-resource, header, parameter or field that changes the meaning of a request is
//     honored or refused, also if it is empty or repeated (headerRules, parameterRules).
//  4. The refusal of a signed request is confirmed against a refreshed map.
//  5. A response that fails after its headers were sent aborts the connection.
//
// # Refused requests
//
// A header, parameter or form field that changes the meaning of a request is honored or refused:
//
// Request, and response:
//   - An unknown x-amz-* header, or a header that the operation does not support, such as If-Match on UploadPart:
//     501 NotImplemented.
//   - A header or parameter with two different values; a parameter of another operation: 400 InvalidArgument.
//     Repeated ETag conditions and metadata form a list.
//   - An empty If-Match, or an empty ETag in DeleteObjects: 412 PreconditionFailed.
//   - A write with another empty condition, an empty checksum, or a malformed date: 400 InvalidArgument.
//   - An empty version ID in a parameter or a copy source; an x-id of a copy or a multipart request without its
//     source or upload ID: 400 InvalidArgument.
//   - An empty version ID in DeleteObjects: An Error entry with InvalidArgument in a response with status 200. The
//     other keys are deleted.
//   - A lifecycle filter whose And has fewer than two conditions: 400 MalformedXML.
//   - A completion whose checksum has a suffix other than the part count: 400 BadDigest.
//   - An unsigned header that would cancel a signed one: Transfer-Encoding and Content-Length, If-Range and Range,
//     If-Match and If-Unmodified-Since: 403.
//   - Content-Range; an aws-chunked body without a streaming mode in x-amz-content-sha256: 400 InvalidRequest.
//   - An upload with neither Content-Length nor Transfer-Encoding: 411 MissingContentLength.
//   - An unknown element in DeleteObjects, a completion or a CORS configuration, or a repeated one in an Object or
//     a Part: 400 MalformedXML.
//
// # Modification times
//
// A version has one Last-Modified, in whole seconds, and no later write of its key gets an earlier one. Two writes
// can share a second, so a date identifies a version only if a GET or HEAD returned it with a later Date (RFC
// 9110, section 8.8.2.2): no later write of the key then has that date. Until then the response's Date equals
// Last-Modified, normally for at most 1.25 s, and for longer while the key's range commits nothing. A Date that is
// over a minute old comes with Age, so that SDKs do not sign with it. A proxy must therefore forward Date. ETag
// conditions need none of this.
//
// A version that becomes current again keeps its date, and counts as modified since every other date up to its
// return. It also counts as modified since its own date if it was superseded within that second, or if undelete
// restored it. A date in If-Range never matches, so the response has the whole object. An If-Modified-Since that
// is over a minute in the future matches only an object with exactly that date.
//
// # Time
//
// Timestamps, the Date header, and the expiry of signatures and presigned URLs use the cluster time, which the
// clocks of one node or one site cannot move. It steps back only at an operator's command, so an expired URL stays
// expired. Such a reset ends the promises above for the dates that it undoes, as a recovery does for the writes
// that it loses. A gateway that has not received it since its start answers uploads and forms with 503 SlowDown.
//
// # Copies
//
// A copy of the current or the null version onto its own key is atomic. If the key changes meanwhile, the copy
// starts again, and after three attempts gets 409 ConditionalRequestConflict. Any other copy evaluates its source
// conditions on one version, and copies that version.
//
// A copy that has found its source and runs for more than 5 s sends status 200, then white space, then its result
// or an Error document, as Amazon S3 does. From then on it stops about 2 s after its client disconnects, unless it
// has sent its commit, and its response has no x-amz-expiration. Its x-amz-version-id is then already sent. If
// versioning is enabled or suspended before the copy commits, nothing is stored and the result is SlowDown.
//
// In a versioned bucket, or if it changes the tags, a copy onto the same key writes the bytes again.
//
// # Limits that protect a gateway
//
//   - Limit: XML bodies above 16 KiB in progress on a gateway. Value: 1/16 of memory_limit, at least 16 MiB.
//     Refusal: 503 SlowDown.
//   - Limit: Lifecycle configurations above 16 KiB being stored by a gateway. Value: 1 MiB per GiB of
//     memory_limit, at least 512 KiB. Refusal: a wait, or 503 SlowDown.
//   - Limit: Keys of DeleteObjects in progress on a gateway. Value: 32,768 per GiB of memory_limit, or 6,553 with
//     version IDs or conditions; at least 1,000. Refusal: a wait of up to 5 s, then 503 SlowDown.
//   - Limit: Form fields before the file. Value: 32 KiB. Refusal: 400 MaxPostPreDataLengthExceededError.
//   - Limit: TLS handshake and request headers. Value: 20 s. Refusal: 400 RequestTimeout.
//   - Limit: Idle connection. Value: 2 minutes. Refusal: close.
//
// # Failed responses and logs
//
// A GET that fails after its headers closes the connection before Content-Length is reached. Every response has an
// x-amz-request-id, which is also in the gateway's log: at warning level for a server fault, and at debug level
// for every request. Each deleted key or bucket is logged at info level as S3 deletion, with the version, the
// access key and the client's address.
//
// # Slow clients
//
// The minimum rate is 2 KiB/s, and a transfer may fall 30 s behind it. Only time spent waiting for the client
// counts. TCP reports a download's progress in steps of up to about 128 KB, so a downloader should read at least 8
// KB/s. The gateway checks a download after each write of up to 256 KiB, so a stalled one ends within 160 s.
//
// After it has refused an upload, a gateway discards the body, so that a client that reads only after sending gets
// the response. It resets the connection earlier, but not within 2 s, if the client falls below the minimum rate
// for 2 s, the gateway stops, or connections are scarce.
//
// Slow transfers divide a fixed share of the gateway's memory equally. A slow upload that exceeds its share is
// stored in shorter records, and a slow download is read from the drives in smaller pieces. A transfer that has
// stored or sent a byte is never refused for lack of memory. While slow clients hold the memory for listings, or
// after 32 sequential reads of index ranges, a page can have fewer keys than max-keys, with IsTruncated set.
//
// # Tested clients
//
// Each client runs with its default settings, over HTTP and over TLS.
//
//   - Client: AWS CLI. Version: 2.36. Exercised: sync up and down, multipart, server-side mv, rb --force.
//
//   - Client: boto3. Version: 1.43. Exercised: managed transfers and copies, resuming a multipart upload with a
//     presigned part, bulk delete.
//
//   - Client: aws-sdk-go-v2. Version: s3 1.116. Exercised: transfer manager, paginator, copy, presigned GET, bulk
//     delete.
//
//   - Client: JavaScript SDK. Version: 3.1203. Exercised: stream and multipart uploads, presigned PUT, POST form,
//     bulk delete.
//
//   - Client: JavaScript SDK v2. Version: 2.1693. Exercised: presigned PUT and GET, POST form.
//
//   - Client: minio-go. Version: 7.4. Exercised: signed chunks with and without a trailer, multipart, presigned
//     GET, bulk delete.
//
//   - Client: rclone. Version: 1.73. Exercised: sync, check, multipart, touch, server-side move, purge.
//
//   - Client: restic. Version: 0.18. Exercised: backup, forget --prune, check --read-data, restore.
//
//   - Client: s3cmd. Version: 2.3. Exercised: sync, cp, info, rb.
//
//   - Client: s5cmd. Version: 2.3. Exercised: sync, mv, cp, rm.
//
//     go test ./test/s3 ./test/clients                 # API edge cases and the two Go clients, in virtual time
//     go test -tags processes ./test/s3                # the edge cases on real processes
//     npm install --prefix test/clients/testdata       # the JavaScript SDKs
//     go test -tags clients ./test/clients             # all ten; the programs must be in PATH
//
// ceph/s3-tests at commit 8f0ae7b has 305 tests that are in scope: they use the features above, and need neither
// Signature Version 2 nor public buckets. All 305 pass, and so do 53 tests of Object Lock and encryption at commit
// 5b39871. Of 18 tests of policies there, 17 pass with allow_anonymous_reads.
// test_head_object_404_with_policy_prefix expects 404 for a key that the client may list but not read, and
// tristore refuses that request before it looks for the key. To run them, create keys for three new owners with
// tristore admin keys create OWNER --bypass-governance, put them in the s3 main, s3 alt and s3 tenant sections of
// the suite's configuration, and set api_name to the region.
package s3
