# `admin buckets` omitted delete markers

## Found

By a model that tested the S3 API.

## Symptom

DeleteBucket refuses a bucket that has only a delete marker with 409, while every count of `admin buckets` is 0.

## Cause

The usage of a bucket has no count that includes a current delete marker.

## Fix

The scan counts delete markers, and the command shows them.

## Test

`TestBucketUsageShowsALoneDeleteMarker`

## Cost

One more column. During an upgrade, the ranges that a node of 0.3.0 leads count no markers.
