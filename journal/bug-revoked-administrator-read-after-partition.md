# A revoked administrator read through a node that reconnected

## Found

By a model that tested access rights on real processes. Release 0.5.0 has the bug too.

## Symptom

A key that had been revoked 10 s earlier sent `keys list` to a node that was cut off. The partition healed during the request, and the answer listed a key that was created after the revocation. Changes were refused.

## Cause

An isolated node authenticates on its cached map, so that it can still report its state. A reading request then waited for control, and nothing checked the key again.

## Fix

The function that serves every endpoint of the admin API checks the key again after each read, before it sends the result or the error. If the node still reaches nobody, the cached map decides, as before.
Changes are exempt: control checks their key, and a key that revokes or rotates itself must get its answer.

## Cost

A read with an access key takes up to 2 s longer on an isolated node. While heartbeats arrive, the check only reads the clock.

## Test

`TestRevokedKeyReadsNothingThroughANodeThatReconnects` fails without the fix. The script on real processes is now refused too.
