# Expiry continued while deletions were suspended

## Found

Models that read and tested the maintenance jobs.

## Symptom

Abandoned uploads were aborted while deletions were suspended. A lifecycle scan that lost control after its start kept expiring
versions, and could not learn of a suspension.

## Cause

The job for uploads refreshed the map but ignored the suspension in it. A scan refreshed the map only at its start.

## Fix

Both refresh the map and check the suspension before each abort or batch of 128 expiries.

## Test

`TestAbandonedUploadIsKeptWhileDeletionsAreSuspended`, `TestScanThatLosesControlExpiresNothing`.

## Cost

One request to control for each abort or batch.
