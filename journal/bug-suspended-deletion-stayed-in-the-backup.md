# A deletion with suspended versioning never reached the backup

## Found

By a model that tested the connectors. DELETE destroyed the null version, and its copy stayed in spite of `--replicate-version-deletions`.

## Cause

The write has one event, that of the null delete marker, and the deleter removed copies only for the event of a deleted version.

## Fix

`Event.DeletesVersion` includes that marker, so the feed's format is unchanged and earlier events work. A PUT that replaces a null version is still no deletion: the backup is the only place that has an overwritten object.

## Test

`TestNullDeleteMarkerDeletesCopiesOfNullVersion` failed before the fix. It has a current and a noncurrent null version, an overwrite and an undelete.

## Cost

None.
