# An upgraded cluster with large scopes never encrypted

## Found
By a model that tested the operator's tools.

## Symptom
With 17 MiB of scopes from release 0.4.0, new objects stayed in clear text after `master-key create`, and `status` showed the key as active.

## Cause
Control encrypts the secrets of all access keys before it creates the first cluster key. It sent them in one command, with their scopes, and a command has at most 16 MiB.

## Fix
Each command takes about 1 MiB of keys. The other commands of control were read for the same mistake: a bulk revocation names a time and no keys, buckets change one at a time, and the rows of groups, nodes and drives are small and bounded by the topology.

## Test
`TestClusterWhoseAccessKeysExceedOneCommandStartsToEncrypt`.

## Cost
At most about 25 more commands, once.
