# One key with a control character fails a whole DeleteObjects

## Found

By a model that tested S3 clients on real processes.

## Symptom

A listing returns the key as `b&#x1b;.jpg`. DeleteObjects with that element gets `400 MalformedXML`, and deletes nothing. DeleteObject deletes the key.

## Cause

XML 1.0 forbids those characters, and Go's decoder refuses them.

## Fix

Open, and not attempted.

## Test

`TestScript/delete_objects_refuses_listed_key`, which is expected to fail.

## Cost

None yet.
