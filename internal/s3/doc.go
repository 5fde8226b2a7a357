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
// docs/s3-compatibility.md describes the behavior that clients see, and docs/limits.md the limits of requests.
package s3
