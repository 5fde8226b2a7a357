# Slow readers of listings blocked DeleteObjects

## Found

A model that tested S3 clients.

## Symptom

While 200 clients read listings slowly, others got `SlowDown` for DeleteObjects and ListParts.

## Cause

Listings shrink their pages until they fill the pool for responses, which all operations shared.

## Fix

Listings have a pool of their own.

## Test

`TestUnsentListingsRefuseNoOtherResponse`.

## Cost

Responses can take another 1/16 of `memory_limit`.
