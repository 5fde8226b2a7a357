# An upload was aborted before the age that its rule names

## Found

A model that tested lifecycle rules.

## Symptom

Under a rule that aborts uploads after 30 days, an upload and its acknowledged parts were gone after 7.

## Cause

The job for `abandoned_upload_age` did not look at the bucket's rules.

## Fix

It skips the keys that an enabled `AbortIncompleteMultipartUpload` rule selects.

## Test

`TestAbortRuleOverridesAbandonedUploadAge`.

## Cost

A bucket's owner can keep incomplete uploads, and their space, for longer than the cluster's setting.
