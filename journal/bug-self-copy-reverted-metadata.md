# A copy onto itself reverted an acknowledged change of metadata

## Found

A model that tested clients on real processes.

## Symptom

An encrypting copy of an encrypted object onto itself overlapped a copy that replaced the metadata. Both succeeded, and in 27 of 40 rounds the object had its old metadata.

## Cause

A copy that keeps the metadata writes back what it has read, but its commit required only the same bytes.

## Fix

Such a commit requires the same metadata too, and otherwise the copy starts again.

## Test

`TestSelfCopyThatKeepsTheMetadataRevertsNoChangeOfIt` fails without the fix.

## Cost

None.
