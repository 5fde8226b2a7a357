# Behind HAProxy, a PUT with an oversized head failed the next one

## Found

By a model that tested clients behind the load balancer.

## Symptom

The gateway refused a boto3 PUT with 34 KB of metadata. The same client's next, valid PUT got 400 or 405, or lost its connection.

## Cause

[`X-Tristore-Body-Unread`](bug-haproxy-early-response.md) depended on the body's length, which a refused head leaves at zero.

## Fix

Every refusal of the HTTP server has that header.

## Test

`TestRefusedHeadReportsAnUnreadBody`, `TestRefusedUploadDoesNotAffectTheNextRequest`

## Cost

None.
