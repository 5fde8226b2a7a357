# A dry run of undelete listed several null versions of a key

## Found

By a model that tested the open suspicions of earlier checks.

## Symptom

`undelete --dry-run` listed each deleted null version, and the real run restored only the newest.

## Cause

The real run finds the null version that it has just restored. A dry run restores none.

## Fix

Both skip the older null versions of a key after the first that returns.

## Test

`TestUndeleteDryRunListsOneNullVersion`

## Cost

None.
