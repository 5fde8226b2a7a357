# A gateway whose registration was lost accepted a revoked key

## Found

By a model that tested the metadata recovery.

## Symptom

A gateway joined just before control was lost, and kept running. After the recovery it stayed ready, and served a key 1 minute after its revocation, with no finding.

## Cause

Its cached map listed it, so its heartbeats had no description. The recovered control refused them, and sent it no map.

## Fix

A heartbeat that follows a failure carries the description. The map of a recovered control replaces the cached one, so no lost node, drive or group remains in it.

## Test

`TestGatewayWhoseRegistrationWasLostRefusesARevokedKey`.

## Cost

None.
