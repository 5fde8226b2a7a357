# One version kept a restore from the later ones of its key

## Found

By a model that tested against other services: MinIO answers the download of an empty last part with 416. Reading showed the same for any unreadable version, and that a multipart object whose key XML cannot carry was never copied.

## Cause

A key ended at its first error. The SDK could not parse a response with such a key.

## Fix

A 416 for the last part counts as an empty part, which the ETag confirms. A restore tries every copy of a version. It skips the version if the newest one can be read and it still cannot, so an outage leaves no gap. Every later run reports the gap. The forbidden references of a response are replaced before it is parsed.

## Test

`TestHeadersAndPartsSurviveForeignTarget` has the empty part. `TestUnreadableOldVersionBlocksNoLaterOne` and `TestMultipartKeyThatXMLCannotCarryIsRestored` failed before the fix.

## Cost

A skipped version can be added only by deleting the key's restored versions first.
