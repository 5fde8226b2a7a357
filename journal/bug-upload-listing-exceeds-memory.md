# ListMultipartUploads exceeded memory_limit

## Found

A model that tested the cluster under stress.

## Symptom

Concurrent listings of 1,000 uploads with large metadata took nodes to over twice their limit.

## Cause

The range returned whole rows, with up to 12 KB of headers and tags, for which nobody had reserved memory.

## Fix

The range omits those fields.

## Test

`TestUploadListingOmitsMetadata`.

## Cost

None.
