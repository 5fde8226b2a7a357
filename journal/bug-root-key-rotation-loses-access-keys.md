# A recovery after a rotation of the root key lost all other access keys

## Found

By a model that tested the operator's tools.

## Symptom

The root key was rotated by the runbook, and written to `root-key.json`. A later recovery dropped every other access key.

## Cause

The saved keys are encrypted under the secret in that file, which a node read only at its start. The recovery dropped what it could not decrypt, and installed the key of the file, even a revoked one.

## Fix

Control nodes read the file every second, and the leader writes a checkpoint after a change. A recovery fails if it cannot decrypt a key, and can be repeated with the right file.
With `--discard-access-keys` it installs a new random key.

Saving the old secret under each new root key was rejected: it needs a new format, and fails when leaders with different files alternate.

## Test

`TestRecoveryKeepsAccessKeysAfterARotationOfTheRootKey`, `TestRecoveryWithAnotherRootKeyDiscardsNoAccessKeyUnasked`.

## Cost

One read of a small file per second. A recovery needs the old file until that checkpoint is written.
