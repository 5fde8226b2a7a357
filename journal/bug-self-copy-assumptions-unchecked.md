# A copy onto its own key committed without the conditions that it relied on

## Found

A model that tested S3 clients, and one that followed up leads from reading the code.

## Symptom

With versioning suspended, a copy from `KEY?versionId=null` destroyed a concurrent, acknowledged PUT. Two concurrent copies with
one `x-amz-copy-source-if-unmodified-since` both succeeded. A copy that replaced the tags by equal ones kept those of an earlier,
concurrent change.

## Cause

The gateway decided from its read of the source. A source with a version ID counted as immutable, although a write replaces the
null version. A replacement of metadata was conditional on the bytes only.

## Fix

A copy of the null version commits only if the current object is unchanged. That misses a null version that is deleted while it is
noncurrent, so from cluster version 5 on the range also compares the null version itself. A replacement of metadata is conditional
on the metadata version if the request replaces tags or has a date condition. Other replacements depend on neither, and still do
not conflict with each other.

## Test

`test/correctness/versions/self_copy_test.go`.

## Cost

One more index read in a copy of the null version. These copies can get 409 after three conflicts.
