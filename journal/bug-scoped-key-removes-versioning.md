# A key with scopes could remove versioning from an empty bucket

## Found

A model that tested access keys.

## Symptom

The key deleted the bucket and created it again. Later deletions were then permanent.

## Cause

DeleteBucket needed only the right to write, although it drops settings that no scope may change.

## Fix

A key with scopes cannot delete a bucket that has versioning or lifecycle rules in a refreshed map.

## Test

`TestScopedKeyCannotDeleteABucketWithVersioningOrRules`.

## Cost

Such a bucket needs a key without scopes for its deletion.
