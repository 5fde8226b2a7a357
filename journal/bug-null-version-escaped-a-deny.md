# The version ID null escaped a Deny

## Found

A model that tested access rights on real processes.

## Symptom

In a bucket without versioning, `DELETE ?versionId=null` destroyed an object despite a `Deny` of `s3:DeleteObject`, and with the scopes `rv`.

## Cause

Any request with a version ID needed only `s3:DeleteObjectVersion`. The null version counted as the object only in order to allow a deletion.

## Fix

`checkDeletion` requires `s3:DeleteObject` for that version while the bucket has no versioning. Versioning is never turned off again, so a cached map can err only toward a refusal, which a refresh corrects.

Reads, copies and tags had the same gap. Requiring both actions there would refuse a policy with only `s3:GetObjectVersion`, so only an explicit `Deny` of the object's action applies to them.

## Test

`TestNullVersionOfAnUnversionedBucketEscapesNoDeny` fails without the fix.

## Cost

None.
