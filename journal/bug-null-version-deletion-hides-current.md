# Deleting the null version hid the current one

## Found

A model that tested versioning.

## Symptom

Just after versioning was enabled, a scoped key sent `DELETE KEY?versionId=null` to another gateway. It got 204, and a new delete
marker hid the current version.

## Cause

The gateway's cached map showed an unversioned bucket, so it sent an ordinary deletion. When the range answered that the bucket is
versioned, the gateway added a marker.

## Fix

That deletion never adds a marker. The range's refusal becomes the 403 that a gateway with a current map gives.

## Test

`TestDeletionOfNullVersionWithStaleMapHidesNoOtherVersion`.

## Cost

None.
