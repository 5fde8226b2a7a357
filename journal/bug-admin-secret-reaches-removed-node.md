# `tristore admin` sent its secret key to a removed node

## Found

By a model that read the admin client.

## Symptom

A removed control node that still runs, and is still in the cluster file, receives the secret key with the liveness probe and with the request.

## Cause

Every request carries the key, and the client cannot learn of a removal before it has authenticated.

## Fix

The probe carries no credentials. Before it sends any to a node, the client reads the public list of admin addresses from up to eight other nodes,
and skips the node if the first list omits it. A removed node no longer serves that list. A model that tested this found that the nodes of a partitioned site still listed each other
after `site-lost`, so a list from a node without control is marked, and can only exclude a node.

If no other node answers, the client still uses the node. Two removed nodes with modified binaries could also vouch for each other.
A challenge in place of the secret would close both, but nodes of 0.3.0 could not answer it during an upgrade.

## Test

`TestAdminClientSendsNoSecretToARemovedNode`, `TestNodeWithAStaleMapDoesNotConfirmARemovedNode`

## Cost

Up to eight concurrent requests before each call, and up to 3 s if one of them hangs while control is unavailable.
