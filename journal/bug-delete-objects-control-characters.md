# One key with a control character fails a whole DeleteObjects

## Found

By a model that tested S3 clients on real processes.

## Symptom

A listing returns the key as `b&#x1b;.jpg`. DeleteObjects with that element gets `400 MalformedXML`, and deletes nothing. DeleteObject deletes the key.

## Cause

XML 1.0 forbids those characters, and Go's decoder refuses them.

## Fix

None, because it is no bug: Amazon S3 gives the same answer ([boto3](https://github.com/boto/boto3/issues/2005), [Java SDK](https://github.com/aws/aws-sdk-java/issues/333)).
The refusal has no effect, and the manual names the remedy.

## Test

None.

## Cost

None.
