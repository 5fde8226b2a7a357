# Behind HAProxy, a refused PUT failed the next one

## Found

A model that tested clients behind the load balancer.

## Symptom

One boto3 client sent a PUT to an absent bucket, and then a valid one. Of 100 valid PUTs, 7 got an empty 404 and were not stored,
and 93 needed a retry.

## Cause

The gateway refuses before the body arrives, and sends `Connection: close`. HAProxy removes that header, and closes the connection
all the same. botocore reuses the connection's state, and gives the old status to its next request.

## Fix

Every response that precedes the end of the body has `X-Tristore-Body-Unread`, whatever its status and the body's size.
`deploy/haproxy.cfg` turns that into `Connection: close`. `option http-buffer-request` also hid the symptom, but buffers only the
start of a large body.

## Test

`TestRefusedUploadDoesNotAffectTheNextRequest`.

## Cost

A new connection after each such refusal. Operators must add the line to their HAProxy configuration.
