# Secrets from before the master key stayed on control's drives

## Found

A model that searched the files of an upgraded cluster. [The entry on encryption](encryption.md) had recorded it as a limit.

## Symptom

After `master-key create`, the files of the control stores still had the secrets of older access keys in clear text.

## Cause

Encrypting a secret writes a new row. The Raft log and Pebble's older files keep the former one, and only index stores were ever purged.

## Fix

Once its replica has only encrypted secrets, each control store truncates its log and compacts its files, with the purge of the index. It records that, so a node that was down purges after its return, and none purges twice.
A cluster that was created with its key skips it. The [erasure of bucket names](bug-erased-names-remain.md) later added a purge in every cycle.

## Test

`TestFirstMasterKeyRemovesClearSecretsFromControl` searches every file of the cluster for an active, a revoked and the root secret. It fails without the fix.

## Cost

One compaction of each control store. Files are unlinked and not overwritten, so the manual still advises a rotation of those keys.
