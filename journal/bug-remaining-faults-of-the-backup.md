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
| A key of over 620 bytes is listed as failed. | It needs an alias at the target, and is too long for one. |
| Slow keys delay the others of their partition. | It takes 64 of them at the same time. |

## Test

There is none.
