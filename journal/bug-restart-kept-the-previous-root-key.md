# A restart with a new root key could leave the checkpoint under the previous one

## Found

By simulation seed 980034, and then on real processes.

## Symptom

`root-key.json` changed, and the control nodes restarted before they had read it. Until the next periodic checkpoint, `recover` needed the previous file.

## Cause

A new leader wrote a checkpoint only if the last one was older than its process, with an allowance of 5 s for the clocks in the unsafe direction.

## Fix

Each process writes a checkpoint of control when it first leads. No clock is compared.

## Test

`TestRecoveryKeepsAccessKeysAfterARestartWithAnotherRootKey`

## Cost

One more checkpoint of control when a node first leads after its start.
