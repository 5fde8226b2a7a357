# The runbooks for an erasure and a theft missed the backup's encoded keys

## Found

By a model that tested the backup against MinIO, and ran the manual's commands as typed. Encoded keys are new in 0.6.0, so no release had this bug.

## Symptom

With a key such as `2027/01/10/ann//photo.jpg`, both runbooks exited with 0. A restore then returned a photo of the erased account, and made the thief's version current.

## Cause

Both runbooks found the copies by their keys. The backup stores a key that its target cannot hold under a name in base32 below `.tristore-keys/`, and so are the records about a key.

## Fix

The erasure lists that prefix too, and decodes each name. Listing only the encoded prefixes of the account's dates would miss a date that has no other key. `jq` 1.6 cannot decode base32, and a process for each name is too slow, so the step uses Python.

After a theft, an encoded copy is matched by its ETag and time alone. That can delete the copy of a client's upload with the same bytes, which the runbook's verification then copies again.

## Test

The tester's script runs the code blocks of both pages against real processes and MinIO, and compares a restore with the source. It failed before the change, and passed once after it. The project has no test that runs these blocks.
