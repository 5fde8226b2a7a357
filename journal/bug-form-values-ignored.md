# A form's second file and three digests were ignored

## Found

A model that tested S3 clients.

## Symptom

A form with two files got 204, and only the first was stored. A wrong `x-amz-content-sha256` in a form or on a presigned PUT, and
a wrong `Content-MD5` header on a form, had no effect.

## Cause

Nothing read the form after its file, and those digests counted as parts of the signature or as neutral headers.

## Fix

A second file and both digests of a form are refused. The digest of a presigned PUT is verified.

## Test

`test/s3/ignored_values_test.go`.

## Cost

None.
