# With the documented settings, nginx could not return a stored object

## Found

A model that tested S3 clients.

## Symptom

A GET of an object with 4 KB of metadata and headers got 502.

## Cause

nginx limits the head of a response to 4 KiB by default.

## Fix

The guide sets the buffers for both directions to the gateway's limit of 32 KiB, and selects HTTP/1.1, which the keepalive of a
copy needs.

## Test

`TestNginxForwardsLargeHeaders`.

## Cost

nginx uses up to 288 KiB for each response.
