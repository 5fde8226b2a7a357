# A late copy from an unversioned bucket became the current version

## Found

By a model that tested the connectors. A proxy answered the copy of an edit with 504, and forwarded it after the next upload. The restore returned the edit, also after a verification.

## Cause

All versions of an unversioned bucket have the number zero, so a restore ordered them by their arrival. The verification took the late copy for a newer version that the source had deleted.

## Options

| Option | Verdict |
| --- | --- |
| Order by the version's date | Dates within one second do not follow the order of a key, and a reset of the time moves them back. |
| A counter from the target's current version | The one request of a new key does not see the versions below a delete marker. |
| **The elapsed time of the read** | Built. It has no steps. |

## Fix

Such an origin has the elapsed time at which the version was read, and at least that of every copy seen plus one. A verification copies the source's object again if its copy is not the last, which also corrects a backup of release 0.5.0.
Null versions with the same date and ETag, which a time floor that is ahead produces, counted as one. Their headers and tags are now compared, and a new revision supersedes the copy.

## Test

`TestLateCopyOfUnversionedObjectDoesNotBecomeCurrent` and `TestOverwriteWithSameDateAndETagIsCopied` failed before the fix.

## Cost

10 more bytes of metadata in such a copy.
