# A correct completion got InvalidPart

## Found

A model that tested S3 clients.

## Symptom

A delayed attempt of a part committed during CompleteMultipartUpload. The part had the listed ETag throughout, but the completion
got `400 InvalidPart`, which no SDK retries.

## Cause

The range compares the random version of each part with the one that the gateway read, and the gateway reported a difference as
the client's mistake.

## Fix

The gateway reads the parts again. After three conflicts it answers `503 SlowDown`.

## Test

`TestCompletionAcceptsAPartThatIsSentAgain`.

## Cost

None.
