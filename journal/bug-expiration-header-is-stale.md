# Other gateways compute `x-amz-expiration` from the previous rules

## Found

By a model that tested the S3 interface on real processes.

## Symptom

Just after an acknowledged change of the lifecycle rules, 8 of 10 HEADs on another gateway followed the previous rules, and none 2 s later. No object expires wrongly.

## Cause

The header is computed from the gateway's cached map, which changes with its next heartbeat.

## Fix

Every range has the new configuration version before the change is acknowledged, so each read and write now returns it. A gateway with an older map refreshes it. If that fails within 1 s, it omits the header,
and tries no refresh for 5 s, so that control stays off the path of object requests. `x-amz-version-id: null` after versioning is enabled had the same lag, and uses the same map.

Keeping the highest version that any result has shown would have spared the plumbing, but after a metadata recovery it could stay ahead of every map.

## Test

`TestExpirationHeaderFollowsAnAcknowledgedRuleOnEveryGateway`, `TestWritesReportTheExpirationOfAnAcknowledgedRuleOnEveryGateway`, `TestGatewayWithoutControlOmitsTheExpirationOfPreviousRules`.

## Cost

One lookup of a group-local row for each bucket in a batch of reads, and 7 bytes in each result of a configured bucket.
