# After a short overload, a gateway kept refusing forms

## Found

A model that tested S3 clients.

## Symptom

40 s after a burst, 1 or 2 of 50 small POST forms per second succeeded, while PUTs had recovered.

## Cause

A form's file has no declared size, so each was charged 8 MiB on the limiter for large uploads. Its bytes were credited to the
other limiter, and each refusal extended the overload.

## Fix

A body of unknown size is admitted by the `Content-Length` of its request.

## Test

`TestFormIsAdmittedByTheLengthOfItsRequest`.

## Cost

None. A chunked request without any length is still charged as a large upload.
