# `damaged` named the key instead of the lost version

## Found

By a model that tested drive faults on real processes.

## Symptom

For a lost noncurrent version it listed the bare key. Uploading or deleting that key hid the intact current version.

## Cause

The scan of the index merges the records of all versions and uploads of a key.

## Fix

For each affected key, `damaged` and `audit` read its versions and uploads, and name each affected one by its ID.
At first that missed a current null version, which a DELETE of the bare key only hides once the bucket has versioning.

## Test

`TestDamagedNamesTheLostVersionsAndUploads`, `TestDamagedNamesCurrentNullVersionInVersionedBucket`

## Cost

Two index reads for each version and upload of an affected key, and two for the key.
