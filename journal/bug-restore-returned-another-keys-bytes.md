# A restore returned the bytes of another key

## Found

By a model that tested against other services. MinIO stores `/photo.jpg` as `photo.jpg`. Its copy became the current version of that key, and the restore exited with 0. It was already known that MinIO refuses keys with `//` or `..`, and does not list `a/b` while `a` exists.

## Cause

An origin named no key, and every key was sent under its own name, whatever the target made of it.

## Options

| Option | Verdict |
| --- | --- |
| List such keys as failed | They would never be backed up. |
| Encode every key | The target could no longer be read with other tools, and every existing backup would be copied again. |
| Put the key into the origin | A key can take half of the 2 KiB of metadata, and a hidden key would still be missed. |
| An alias from a hash, with the key in a second object | It has no limit of length, but a restore would read all aliases first and keep them in memory. |
| **An alias that encodes the key** | Built. |

## Fix

An origin has a digest of its key. A key that the target cannot keep apart gets an alias in base32hex, which sorts as the key does, so one merge of two listings still serves a scan and a restore.

- A key with an empty or a dot segment is first probed with CreateMultipartUpload, whose response has the name as the target understood it.
- At MinIO, a key gets an alias if an object of the source or the target would hide it, or be hidden by it. A probe of version 2025-01-20 showed that even the prefix `a/` lists nothing while `a` exists.
- A verification lists each key that it has copied first, and so finds any other normalization. Until then, a restore skips the misplaced copy and exits with 1.
- A misplaced copy of release 0.5.0 has no digest. A restore recognizes it once a verification has written the alias of the key with the slashes, and the upgrade starts one at MinIO. The copy of a version that the source has deleted cannot be attributed. It is restored below the versions of the key without slashes, if the source still has both keys, and otherwise as that key's own. The first form knew only one slash, and left such a copy current; `TestFormerCopyOfKeyWithSlashesDoesNotStayCurrent` shows both. The second reordered the former copies after any explicit one, even a repair (`TestLaterKeyWithSlashReordersNoFormerCopy`). The origin now says that every version was copied again.

The first form remembered for good that a name was a directory. A model that tested the fix on real processes emptied one, stored an object under its name, and lost all 20 later keys below it. A listing now counts only for the keys that the source had before it.
It also found that an object `data/` of release 0.5.0 passed for proof that `data` is a directory. The listing now starts after it, and a verification checks the name of a key that it can list too.

## Test

`TestObjectInPlaceOfFormerDirectoryHidesNoKey` and `TestDirectoryObjectOfFormerReleaseHidesNoKey` have those cases. `TestKeysThatTargetTakesForPathsAreRestored`, `TestCopyUnderAnotherKeyFailsRestorationUntilVerification` and `TestBackupOfFormerReleaseIsRestoredAndVerified` failed before the fix.

## Cost

20 more bytes of metadata with the digest of the headers, and a second listing for each comparison of a key. At MinIO, a new key takes one more listing, a batch one for each of its directories, and the first key of a directory one more; [the measurements](backup-invariants.md#measurements) have the rate. [A later fix](bug-remaining-faults-of-the-backup.md) gave long keys an alias, and made a restore report the copies that cannot be attributed. Release 0.5.0 would restore an alias under its encoded name.
