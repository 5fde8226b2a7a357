# The guards counted gateways without the master key

## Found
By a model that tested the operator's tools on real processes.

## Symptom
Two sites restarted with the `master-key.json` from before a rotation, and refused every S3 request. `safe-to-stop` and `maintenance` approved the third, and all service stopped.

## Cause
The guard counted every gateway that was up, although its heartbeat reported the wrong key.

## Fix
A gateway counts only if its file holds the active master key. One that has the key only in memory does not count, because its restart would lose it.
`remove` and `safe-to-remove` had no rule on gateways at all, and now refuse the last ones that can serve.

## Test
`TestGuardsCountWitnessesAndMasterKeys`.

## Cost
While no gateway has the right file, no stop is approved.
