# Access keys within their limits stopped every node from starting

## Found

By a model that reviewed the limits of the system.

## Symptom

With 700 keys of 100 long scopes each, a restarted node never served again, and no key could be revoked.

## Cause

A starting node gets the whole map in one message of at most 64 MiB. The buckets had a limit in bytes, and the keys had none.

## Fix

All scopes together are limited to 20 MiB. The admin API checks that, and from cluster version 5 on control checks it again at the commit. A revocation drops the key's scopes, so it releases their space at once. A change that adds no scope bytes, such as the rotation of an administrator's key, always succeeds.

## Test

`TestScopesCannotMakeTheMapExceedOneMessage`, `TestRevocationReleasesTheSpaceOfScopes`

## Cost

10,000 keys can have 2 KiB of scopes each on average. `keys list` no longer shows the scopes of a revoked key.
