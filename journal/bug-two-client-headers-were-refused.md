# mc mirror --watch copied nothing, and a copy onto itself with a storage class was refused

## Found

Models that tested clients on real processes.

## Symptom

`mc` sends `x-amz-tagging-directive: ACCESS` with each GET, which got 400. A copy onto itself with `x-amz-storage-class: STANDARD` got 400, although Amazon S3 accepts it.

## Cause

The rule for that header knew only the values of a copy. The storage class did not count as a change.

## Fix

A read accepts `ACCESS`, and sends no tags. A storage class makes a copy onto itself valid.

## Test

`TestReadAcceptsTheTaggingDirectiveOfMinIO` and `TestSelfCopyWithTheStorageClassSucceeds` fail without the fix.

## Cost

None.
