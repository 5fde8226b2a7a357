# Bucket configurations exceeded a small `memory_limit`

## Found

A model that tested the limits, on real processes.

## Symptom

With a `memory_limit` of 128 MiB, 500 CORS documents of 62 KB were accepted. All nine nodes then peaked at 146 to 192
MiB.

## Cause

Every node caches all buckets, and their limit of 32 MiB did not depend on the memory.

## Fix

A gateway refuses to enlarge the documents beyond 1/16 of its `memory_limit`. Changes that add no bytes to them still
succeed.

## Test

`TestBucketConfigurationsAreLimitedByMemory` fails without the fix.

## Cost

Gateways with less than 512 MiB accept less than 32 MiB. Nodes do not report their limits, so a gateway with much memory
can still accept too much for a node with little.
