# A recovery replaced voters that were only stopped

## Found

By a model that tested the metadata recovery.

## Symptom

The nine voters of a cell were stopped for 40 s beside spare index nodes. `recover` succeeded, all 5 PUTs after the recovery point were lost, and the intact voters deleted their rows when they returned.

## Cause

Keys without a responding replica counted as lost. Only a descriptor could make a silent node matter, and the spares had none.

## Fix

Keys are undecided while the silent stores and the running holders could form the quorum of any group, with or without a known descriptor.
`--lost` names silent nodes that will not return. If those could form a quorum, each gateway must have the map that retires them, or be named too.
Removing such nodes instead was rejected, because that also gives up their data drives.

## Test

`TestRecoveryRefusesACellWhoseVotersAreOnlyStopped`, `TestRecoveryNamesAGatewayThatIsCutOffWithTheLostVoters`.

## Cost

A recovery with five or more silent index nodes needs `--lost`. A gateway and a quorum that were all declared lost, but still run, continue the old history until one of them reaches control.
