# Correct replicas were reported as disagreeing

## Found
By a model that tested the index on real processes.

## Symptom
Two clients put and deleted one key in an otherwise empty bucket, while its lifecycle configuration changed. `TristoreReplicasDisagree` fired, and all nine replicas hashed the range.

## Cause
A read in two sites compared results from different indexes. If the leader's result was the same before and after the second replica's, it concluded that one had wrong rows. A result that changes and changes back satisfies that.

## Fix
The second replica reports its index. After a conflict, the leader keeps a view after each entry and reads in the one with that index, by the same function as a cross-check. Only a conflict at one index is a disagreement.

Reporting only when the indexes happen to be equal was rejected: under constant writes, wrong rows would start no consistency check.

## Test
`TestValueThatChangesBackCausesNoDisagreement`.

## Cost
An optional field. A conflict takes one more exchange before it is reported. One with a replica of release 0.5.0 fails the read, but starts no check.
