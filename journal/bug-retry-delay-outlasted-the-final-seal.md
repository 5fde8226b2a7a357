# Repair waited two minutes after a final seal

## Found

By the simulation, with seed 960095.

## Symptom

An extent with an undecodable stripe that was never acknowledged stayed degraded for two minutes after its seal. The collector failed on it in each round.

## Cause

Repair marks such an extent as unrecoverable only once it is sealed. Its eight attempts under the provisional seal had raised the retry delay to the maximum.

## Fix

A change of the extent's state discards its failures.

## Test

`TestFinalSealEndsTheDelayAfterFailedRebuilds`

## Cost

None.
