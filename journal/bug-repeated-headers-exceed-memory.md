# Repeated headers took a gateway past memory_limit

## Found

A model that tested S3 clients, from a lead.

## Symptom

Idle connections, each of whose last request had 8,100 lines of one header, held slightly more than the limit.

## Cause

Only different names counted towards the limit on headers, and a connection keeps the values until its next request.

## Fix

A request has at most 512 header lines.

## Test

`TestRepeatedHeadersAreLimited`.

## Cost

None.
