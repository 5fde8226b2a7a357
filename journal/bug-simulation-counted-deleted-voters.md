# The simulation's operator did not attest the last five voters of a moved range

## Found

By the simulation, with seed 960071.

## Symptom

A range stayed without a leader after a restored site, a damaged store and a power loss.

## Cause

That state needs `attest`. The five voters had not applied the end of their joint configuration, so the test also counted the outgoing voters, which had deleted their replicas.

## Fix

The test counts only incoming voters.

## Test

`TestFiveAttestedVotersLeaveJointConfigurationAfterOldOnesAreDeleted` shows that `attest` ends that state.

## Cost

None.
