# An accepted loss stopped the cluster, and found no store to restore on

## Found

By a model that tested the fixes of `recover` and `attest` on real processes.

## Symptom

In a site outage, `attest --accept-data-loss` for the two voters with the lowest node IDs stopped their replicas, and then failed. `recover` failed likewise.

## Cause

A restoration replaces only an abandoned replica that is not one of its sources. The sources were the first three replicas by node ID, which included both abandoned ones.

## Fix

If no store is free, the plan drops one abandoned witness.

## Test

`TestAcceptedLossOfTwoVotersFindsAStoreToRestoreOn`.

## Cost

In that case the rows have one source fewer: two, or one if only two replicas have the newest position.
