# Copies that were refused contradicted the originals

## Found
By a model that tested the [asynchronous witnesses](asynchronous-witnesses.md) on real processes, before their release.

## Symptom
The voters started from old copies, and were refused. The operator put the original directories back, and those were refused too, although they had every write. Release 0.5.0 served again.

## Cause
Every response carried the store's counters, also the refusals of a store that had acknowledged nothing. The gateways kept the run of the copy, which the original lacks.

## Fix
A store sends no counters until one of its replicas takes part in Raft. Waiting for a confirmation was rejected: a new leader can commit a write before it has applied its own confirmation, and that write would have no evidence.

## Test
`TestOriginalDirectoriesServeAfterARefusedRestore`.

## Cost
None.
