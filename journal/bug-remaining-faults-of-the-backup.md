# Faults of the backup that remain

**This bug is open.**

## Found

By the model that made the [invariants of the backup](backup-invariants.md) explicit.

## Symptoms and causes

| Symptom | Cause |
| --- | --- |
| A second run of `restore` restores a version that a client has deleted by its ID since the first. | S3 keeps no trace of that deletion. |
| In a backup of release 0.5.0 at MinIO, a deleted version of `/k` is restored as a version of `k`. | MinIO stored it under `k`, and that release recorded no key in a copy. |
| A late copy outlives its deletion. | The delay of deletions is shorter than the lateness of the request. The default is a day, and a request can be 15 minutes late. |
| A key of over 626 bytes is listed as failed. | It needs an alias at the target, and is too long for one. |
| Slow keys delay the others of their partition. | It takes 64 of them at the same time. |

## Tests

Each test is in `test/backup/known_issues_test.go`, and is marked as expected to fail. Each failed with its symptom in 10 of 10 runs, and passed once without its trigger.

| Test | Trigger | Without the trigger |
| --- | --- | --- |
| `TestSecondRestorationKeepsDeletionByVersionID` | A second restore after the deletion | No second restore |
| `TestFormerCopyOfDeletedVersionIsNotRestoredUnderAnotherKey` | A copy of `/k` under `k`, in the format of 0.5.0, at a simulated MinIO | No such copy |
| `TestLateCopyDoesNotOutliveItsDeletion` | A PUT that arrives after a deletion with a delay of 10 s | The PUT never arrives |
| `TestLongKeyThatNeedsAliasIsRestored` | A key of 627 bytes with `//` | Only one of 626 bytes |
| `TestManySlowKeysDelayNoOther` | 64 uploads that the target does not answer | 63 of them |

The limit of an alias was first given as 620 bytes, but a key of 621 bytes was copied. In one run, the late copy was still restored 90 s later, which covers the first recheck.

No test is expected to fail for the keys of a 0.5.0 backup that are wrong or missing only until the verification has finished.
`TestBackupOfFormerReleaseIsRestoredAndVerified` and `TestFormerCopyOfKeyWithSlashesDoesNotStayCurrent` expect today's restore of a copy of `/k` under `k`, so a fix must change them.
