# A gateway without cluster time served an expired presigned URL

## Found

A model that tested clients and their access rights, on real processes.

## Symptom

All nodes stopped, and two sites returned, one with clocks two hours behind. Its gateways served a URL that had expired
110 minutes earlier.

## Cause

Until two sites agree on the time, the gateway checked expiries against its own clock.

## Fix

Presigned URLs and forms get 503 until the cluster time is known. Requests with a signed header still use the local
clock, so that some reads continue. A captured one can therefore be replayed to a gateway whose clock is behind.

The gateways of both sites also stay unready, because neither can tell which clock is right. Checking each expiry
against the later of the two would let reads continue; that needs both times in the heartbeat, and was not built.

## Test

`TestExpiredURLIsRefusedWithoutClusterTime` fails without the fix.
`TestGatewayIsReadyAfterTwoSitesRestartWithDifferentClocks` is expected to fail.

## Cost

Valid presigned reads are refused too, on gateways that are already unready.
