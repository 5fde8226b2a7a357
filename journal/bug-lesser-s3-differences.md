# Several answers differed from Amazon's in misleading ways

## Found

Models that compared the S3 API with Amazon's documents and recorded responses. Amazon S3 was not run.

## Symptom

Deleting a marker by its ID with `If-Unmodified-Since` always got 409. A copy from a marker's ID said that the version does not
exist. A copy in a suspended bucket named no version. `${filename}` stayed literal outside the field `key`. A presigned URL with
unsorted `X-Amz-SignedHeaders` got 400. `BucketNotEmpty` did not mention delete markers.

## Cause

The first two treated a marker as an absent version. The others were omissions.

## Fix

Conditions are evaluated on the marker, and the commit requires that marker. The other answers follow Amazon's. The remaining
differences are in `docs/s3-compatibility.md`.

## Test

`test/s3/amazon_behavior_test.go`, `TestPresignedURLMayListItsHeadersInAnyOrder`.

## Cost

None.
