# `tristore admin` sends its secret key to a removed node

## Found

By a model that read the admin client.

## Symptom

A removed control node that still runs, and is still in the cluster file, receives the secret key with the liveness probe and with the request.

## Cause

Every request carries the key, and the client cannot learn of a removal before it has authenticated.

## Fix

Open. None was attempted. It needs an authentication that does not reveal the secret.

## Test

`TestAdminClientSendsNoSecretToARemovedNode`, marked as expected to fail.

## Cost

None.
