# A replication copied some versions twice

## Found

A recorded history under faults had 1,404 copies of 1,398 versions. That run was not examined, so the causes below come from reading.

## Cause

A copy above a delete marker had no condition. Any 501 turned the conditions off. A scan wrote on the basis of a listing that could be minutes old, and its `If-Match` held again after a later version with the same ETag.

## Fix

A copy above a marker has `If-None-Match`. Conditions are turned off only if the same request succeeds without them. A scan lists a key again before it writes to one that the target has.
Duplicates cannot be excluded: S3 has no condition on a version ID, a request can arrive late, and a new copy is the only correction that needs no right to delete. A restore writes each version once, which the property test checks.

## Test

`TestEveryUploadKeepsItsCondition` and `TestOldListingOfScanDuplicatesNoVersion` failed before the fix.

## Cost

Two listings for each existing key that a scan corrects.
