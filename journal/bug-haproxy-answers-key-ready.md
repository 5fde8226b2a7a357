# HAProxy answered requests for the key _ready

## Found

A model that tested S3 clients.

## Symptom

With virtual-hosted addressing, a PUT of the key `_ready` got 200 and stored nothing, and a GET returned HAProxy's page.

## Cause

`monitor-uri` matches every method and host.

## Fix

Only a GET or HEAD without a query and an `Authorization` header is a probe. No valid S3 request has that form. A separate port
would also work, but would break existing monitors.

## Test

`TestOnlyUnsignedReadOfReadyPathIsAProbe`.

## Cost

Operators must update their HAProxy configuration. The probe's response has no body.
