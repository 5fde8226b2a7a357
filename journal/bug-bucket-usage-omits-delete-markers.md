# `admin buckets` omits delete markers

## Found

By a model that tested the S3 API.

## Symptom

DeleteBucket refuses a bucket that has only a delete marker with 409, while every count of `admin buckets` is 0.

## Cause

The usage of a bucket has no count that includes a current delete marker.

## Fix

Open. None was attempted.

## Test

`TestBucketUsageShowsALoneDeleteMarker`, marked as expected to fail.

## Cost

None.
