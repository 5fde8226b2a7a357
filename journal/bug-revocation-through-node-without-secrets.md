# A revocation through an index or storage node had no effect

## Found

By a model that checked recorded histories.

## Symptom

`keys revoke --endpoint` of such a node exited with 0, and the key kept working. `keys list` there showed valid keys as revoked.

## Cause

In the map of a node without secrets, every key but those of administrators appears as revoked, and revoking a revoked key succeeds without a change.

## Fix

Such a node refuses both commands. The other key commands always reach control, which refuses the node.

## Test

`TestNodeWithoutSecretsReportsNoKeyAsRevoked`

## Cost

None.
