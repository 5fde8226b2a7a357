# A backup that two buckets had written in turn restored an outdated version

## Found
By a model that tested the fixes of the backup on real processes, with MinIO as the target.

## Symptoms
Bucket A replicates to a target, and bucket B is restored from it and takes it over.

1. The target holds the versions A1, B2 and B3, and a failed change of tags makes B copy A1 again. Once the first copy of A1 is removed at the target, a restore gives the order 2, 3, 1. That repeated in two of two runs.
2. A takes the target back, and deletes by its ID a version that B had restored. Although version deletions are replicated, a restore still has that version, and makes it current. That affected 4 of 80 keys in a random history.

## Causes
1. `sortBestCopies` ordered the versions of different buckets by the arrival of their first remaining copy. A review of that code found that a second failover left B's older versions misordered too, because only the current one was moved. One flag of the origin also had two meanings, so a failback could reorder the copies of release 0.5.0.
2. B had written a record that its version was restored from the copy. Only the deletion of a recorded version covered such a copy, and the record named no bucket, so it bound A too.

## Options for the order

| Option | Verdict |
| --- | --- |
| Store the target's date of the first copy in each later one | It has a resolution of a second, and changes when a target is moved. |
| A counter of takeovers for each key | The first copy of a key takes one request, and cannot know the counter below a delete marker. |
| **The version's own date, and an explicit position where that is too early** | Built. |

## Fix
1. Versions of different buckets interleave by their dates, which every origin has, and no version precedes an older one of its own bucket. A copy carries a later position if it must follow another bucket's: after a failback, or if that bucket's clock was ahead. A comparison copies any version again that precedes its predecessor in the source. The first form let a version inherit its position from an older one, and seed 6285 of the property test deleted that one; each now needs its own.
2. The digest in the record includes the bucket that has the restored version.

## Tests
`TestExpiredFirstCopyOfRestoredVersionChangesNoOrder` and `TestDeletionAfterFailbackReachesTheBackup` were expected failures. `TestSecondFailoverRestoresOrderOfItsBucket` and `TestFormerSourceWithClockAheadChangesNoOrder` have the other cases.

## Cost
About ten bytes in the origins of a key that two buckets have written. If the former source's clock is ahead, the first copy above a delete marker can be misordered until a verification.
