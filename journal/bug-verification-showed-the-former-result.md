# `admin jobs` showed the former verification as finished

## Found

By a model that tested the connectors, in about one round of 15, on a node that is no gateway.

## Cause

`replication verify` returned once control had the new scan. The gateways reported the former one until their next heartbeat.

## Fix

The command returns once no gateway that answers reports the former scan. The first attempt filtered the reports by the cluster map. It passed on a gateway, but hid every verification on other nodes, whose map has no buckets; the reproduction on real processes showed that.

## Test

`TestFormerVerificationIsNotShownAsFinished` failed before the fix.

## Cost

The command takes up to one heartbeat longer.
