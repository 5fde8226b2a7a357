# A secret in the position of an access key ID reached the trace and the logs

## Found

By a model that tested access rights.

## Symptom

With a client's key and secret swapped, a read-only administrator saw the secret in the trace. `keys revoke SECRET` wrote it to the audit log.

## Cause

Both recorded the ID as it was sent.

## Fix

They record an ID only if the cluster has that key, and the error for an unknown key no longer quotes it.

A model that reviewed this fix found that the errors for a malformed credential still quoted it. They now omit the values.

## Test

`TestSecretInThePositionOfAKeyIDIsNeitherTracedNorLogged`, `TestErrorOfMalformedHeaderOmitsMisplacedSecret`

## Cost

The trace does not show a mistyped ID, or the ID of a request that is refused before its authentication.
