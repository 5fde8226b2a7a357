# A backup that two buckets have written in turn can restore an outdated version

**This bug is open.**

## Found
By a model that tested the fixes of the backup on real processes, with MinIO as the target.

## Symptoms
Bucket A replicates to a target, and bucket B is restored from it and takes it over.

1. The target holds the versions A1, B2 and B3, and a failed change of tags makes B copy A1 again. Once the first copy of A1 is removed at the target, a restore gives the order 2, 3, 1. That repeated in two of two runs.
2. A takes the target back, and deletes by its ID a version that B had restored. Although version deletions are replicated, a restore still has that version, and makes it current. That affected 4 of 80 keys in a random history.

## Causes
1. `sortBestCopies` orders the versions of different buckets by their first remaining copy. A fix would record that position in the origin of the new copy.
2. It is not traced. It needs no write to B, and no fault. Three variants in which the deleting bucket was itself a restored one passed.

## Tests
`TestExpiredFirstCopyOfRestoredVersionChangesNoOrder` and `TestDeletionAfterFailbackReachesTheBackup` are marked as expected to fail.
