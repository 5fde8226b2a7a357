# During an upgrade, a self-copy of the null version undid a deletion

## Found

A model that tested the fixes of the S3 API in a cluster with two releases.

## Symptom

At cluster version 4, a copy of `KEY?versionId=null` onto KEY raced a DELETE in an unversioned bucket. The DELETE got 204, and
13 and 9 of 100 keys existed afterwards. Release 0.3.0 does not have the bug.

## Cause

[An earlier fix](bug-self-copy-assumptions-unchecked.md) made the copy read the current object after its source. If the key was
absent by then, the commit required only that it still was: the range compares the null version only from cluster version 5 on.

## Fix

If the second read finds no row, or a null delete marker, the source is gone, and the copy starts again.

Below cluster version 5, a copy still misses the deletion of a null version that is already noncurrent, as in 0.3.0.

## Test

`TestSelfCopyOfNullVersionDoesNotUndoDeletionDuringUpgrade`.

## Cost

None.
