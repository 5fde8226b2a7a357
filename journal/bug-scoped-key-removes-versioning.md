# A key with scopes could remove versioning from an empty bucket

## Found

A model that tested access keys.

## Symptom

The key deleted the bucket and created it again. Later deletions were then permanent.

## Cause

DeleteBucket needed only the right to write, although it drops settings that no scope may change.

## Fix

A key with scopes cannot delete a bucket that has versioning or lifecycle rules in a refreshed map.

One check before the deletion was not enough: versioning that was enabled during the deletion got 200, and the deletion 204. The
gateway now checks again while the bucket is closed. A change of the configuration, once control has it, cancels an undecided
deletion, and gets `NoSuchBucket` after a decided one. Each side writes before it reads the other's state, so one sees the other.

## Test

`TestScopedKeyCannotDeleteABucketWithVersioningOrRules` and `TestScopedBucketDeletionAndVersioningExcludeEachOther`.

## Cost

Such a bucket needs a key without scopes for its deletion. A scoped DeleteBucket refreshes the map two more times, and a change of
the configuration makes one more index read.
