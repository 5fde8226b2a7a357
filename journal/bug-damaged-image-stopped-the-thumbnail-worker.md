# One damaged PNG stopped the thumbnail worker of the manual

## Found
By a model that followed the manual as a user.

## Symptom
No thumbnail appeared after the upload of a PNG with a damaged chunk.

## Cause
The worker skipped only `OSError` and decompression bombs, and Pillow raises `SyntaxError` for that file. Delivery is in order, so the failed batch was repeated without end.

## Fix
The worker skips every error of the decoding, which does no I/O. Errors of S3 requests still fail the batch.

## Test
The test `thumbnails` of `test/clients` runs the program of the manual, and now uploads such a file first.

## Cost
None.
