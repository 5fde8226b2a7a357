# Other gateways compute `x-amz-expiration` from the previous rules

## Found

By a model that tested the S3 interface on real processes.

## Symptom

Just after an acknowledged change of the lifecycle rules, 8 of 10 HEADs on another gateway followed the previous rules, and none 2 s later. No object expires wrongly.

## Cause

The header is computed from the gateway's cached map, which changes with its next heartbeat.

## Fix

Open, and not attempted. The index could return its configuration version with each read and write, so that a gateway refreshes an older map. That changes the protocol of every GET and PUT.

## Test

`TestExpirationHeaderFollowsAnAcknowledgedRuleOnEveryGateway`, which is expected to fail.

## Cost

None.
