# `status` recommended a recovery where an attestation loses nothing

## Found

By a model that tested the operator's tools.

## Symptom

Five intact voters and an empty one had restarted. `status` and `health` exited with 1 and named `recover`. If the first node was dead, they showed only its connection error.

## Cause

Every node without a map named `recover`, and the client reported only the first failure.

## Fix

Such a node says whether it holds a replica of control. The client chooses the remedy from all responses, and both commands exit with 3.

## Test

`TestStatusRecommendsAttestationForFiveRestartedVoters`.

## Cost

None.
