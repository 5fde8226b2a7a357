# A gateway without cluster time served an expired presigned URL

## Found

A model that tested clients and their access rights, on real processes.

## Symptom

All nodes stopped, and two sites returned, one with clocks two hours behind. Its gateways served a URL that had expired
110 minutes earlier.

## Cause

Until two sites agree on the time, the gateway checked expiries against its own clock.

## Fix

Forms get 503 until the cluster time is known. At first presigned URLs did too, and the gateways of both sites stayed unready, so load balancers
stopped all reads. The leader now reports the clocks of sites that disagree. With those a gateway is ready, checks a URL against the latest, and a signed header against each.

Taking the later clock as the cluster time was rejected on paper: if it is the wrong one, every signature fails.

## Test

`TestExpiredURLIsRefusedWithoutClusterTime`, `TestGatewayIsReadyAfterTwoSitesRestartWithDifferentClocks`.

## Cost

Valid URLs get 503 if they have expired for a site that is ahead. A captured signed header can be replayed while it is recent for a site that is behind.
