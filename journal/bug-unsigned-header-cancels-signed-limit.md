# An unsigned header cancelled a signed length or range

## Found

A model that tested presigned URLs.

## Symptom

A URL that was signed for 10 bytes stored 50,000 with `Transfer-Encoding: chunked`. An unsigned `If-Range` turned a signed `Range`
into the whole object.

## Cause

The signature verified a header that another header then overrode.

## Fix

Chunked coding removes `Content-Length` from the request, so a signature of the length fails. A failed, unsigned `If-Range` on a
signed `Range` gets 403.

## Test

`test/s3/signed_limits_test.go`.

## Cost

None.
