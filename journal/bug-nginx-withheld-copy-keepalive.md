# nginx withheld the early response of a long copy

## Found

By a model that tested the load balancers.

## Symptom

With the documented settings and TLS, a client got no byte until its copy ended, and could time out.

## Cause

nginx keeps the status line and the white space in its TLS buffer.

## Fix

That response has `X-Accel-Buffering: no`. Downloads stay buffered.

## Test

`TestLongCopySendsKeepaliveAndEndsWithItsClient`

## Cost

None.
