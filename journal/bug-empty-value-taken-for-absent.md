# An empty or malformed value was taken for an absent one

## Found

Models that compared the S3 API with Amazon's, and one that followed up leads from reading the code.

## Symptom

DeleteObjects with an empty `VersionId` deleted the current object. A copy from `KEY?versionId=` copied the current version. An
expiration with an empty `And` expired every key. A completion ignored a wrong suffix of its checksum, and a GET ignored a date
with a one-digit day or a numeric zone.

## Cause

The parsers kept only the text of a value, and not whether it was present.

## Fix

`validateVersionID` takes the presence of the ID, `And` needs two conditions, the suffix must be the part count, and both dates
are parsed. A review of the other parameters, headers and elements gave one more case: without its source, CopyObject is a PUT of
no bytes, and without its upload ID, AbortMultipartUpload is DeleteObject. Such a request is refused if its `x-id` names the
intended operation.

## Test

`test/s3/empty_selectors_test.go`.

## Cost

A filter with one condition inside `And` is refused. A rule that was stored with an empty `And` equals one with an empty filter,
and stays in effect.
