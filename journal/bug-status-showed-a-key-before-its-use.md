# `status` showed a new master key before it encrypted anything

## Found
By a model that tested the operator's tools, from a lead that another had found by reading.

## Symptom
With one very slow drive, uploads were encrypted under the old key for 10 to 20 s after `status` had shown the new one. The runbook takes that for the end of a rotation. An archive that kept failing raised no finding.

## Cause
The status named the active master key. Its cluster key encrypts only once the data drives have it.

## Fix
`master_key_id` names the key under which new objects are encrypted, and `next_master_key_id` an active one that still waits. `MASTER_KEY_PENDING` reports that state. The `master-key` commands require the later of the two.

## Test
`TestStatusShowsANewMasterKeyOnlyOnceItEncrypts`.

## Cost
None. A gateway still learns of the key with its next heartbeat.
