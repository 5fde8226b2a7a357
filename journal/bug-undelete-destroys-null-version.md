# Undelete destroyed a noncurrent null version

## Found

A model that tested the operator's tools.

## Symptom

With versioning suspended, `admin undelete` restored an object from behind a delete marker, and the key's null version, which
nobody had deleted, was gone.

## Cause

The copy is an ordinary PUT, which replaces the null version in a suspended bucket. Its only condition was on the current object.

## Fix

Such a key fails with a message that says to enable versioning, also in a dry run. From cluster version 5 on, the range repeats
the check at the commit.

## Test

`TestUndeleteInSuspendedBucketKeepsTheNoncurrentNullVersion`.

## Cost

One more index read for each restored key. The operator must enable versioning to restore these keys.
