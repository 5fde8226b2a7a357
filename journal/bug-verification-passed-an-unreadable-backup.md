# A verification passed a backup that could not be read

## Found

By a model that tested the connectors. All shard files of the target were overwritten, and the verification finished without an error. It also passed a copy whose metadata another tool had rewritten.

## Cause

Each attempt drew its sample again, so the retry of a failed read skipped the bytes with a probability of 99%. Headers were never compared, and a copy in an archive class passed with any size.

## Fix

The sample is a hash of the scan and the version, and includes the first key of each span. A listed key keeps in its error text that its bytes are unchecked, whichever task retries it.
A copy is damaged after three errors that an overload cannot explain, or twelve others. A new copy is read back, and a version gets at most two in a row.
Repairing only the sample would leave 99 of 100 copies unreadable, so one corrupt copy makes every task compare all bytes. That count is stored before the repair.
The verification compares the source's headers with those that a restore would write.
A model that tested the fix found that a multipart copy with the right bytes in other parts still passed, although no restore could use it. The verification now reads parts with the code of the restore.

## Test

`TestVerificationRepairsCopyWithOtherParts`, `TestUnreadableSampleMakesVerificationRepairEveryCopy`, `TestVerificationFailsWhileNoCopyCanBeRead` and `TestVerificationComparesHeadersAndArchivedSizes` failed before the fix.

## Cost

A copy that a scan makes takes a HEAD and a read of its tags, and the first of a key a listing. After a corrupt copy, the scan reads both buckets in full.
