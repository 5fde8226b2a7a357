# Undelete took a restored version for the object of its time

## Found

By listing every way in which a row enters the object row, and shown on real processes, with a control run that omits the first `undelete`.

## Symptom

After `--time`, an `undelete --overwrite` put an older deleted version above a key's object, and then the key was deleted. A second `undelete` copied that version
instead of the object of `--time`, and exited with 0. The right object remained as a noncurrent version.

## Cause

Two rules infer from the modification time when an object became current: the filter of rewritten rows, and the rule for an overwrite in a gap of the log.
A restored version keeps its old time.

## Fix

Both use the later of `ModifiedMs` and `RestoredMs`. A version that was restored below cluster version 6 has no `RestoredMs`, and keeps the old result.

## Test

`TestUndeleteRestoresTheObjectThatARestoredVersionReplaced`
