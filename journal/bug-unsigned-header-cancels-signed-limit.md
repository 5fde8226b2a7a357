# An unsigned header cancelled a signed length, range or condition

## Found

A model that tested presigned URLs.

## Symptom

A URL that was signed for 10 bytes stored 50,000 with `Transfer-Encoding: chunked`. An unsigned `If-Range` turned a signed `Range`
into the whole object.
An unsigned `If-Match: *` cancelled a signed `If-Unmodified-Since`, or the `If-Match` field of a form.

## Cause

The signature verified a header that another header then overrode.

## Fix

Chunked coding removes `Content-Length` from the request, so a signature of the length fails. A failed, unsigned `If-Range` on a
signed `Range` gets 403.

The first attempt also refused an aws-chunked body with a signed `Content-Length`, which release 0.3.0 accepts. Its signed
`x-amz-decoded-content-length` bounds such a body, so that request keeps the header.
So does an unsigned `If-Match` beside a signed date. A form with a condition in a field accepts no other in a header.

## Test

`test/s3/signed_limits_test.go`.

## Cost

None.
