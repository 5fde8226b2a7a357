# Replication of buckets

The README asked for a backup that nothing could make: `rclone sync` drops versions and tags, and lists every key on each run.

## Design

Events only name keys. One synchronization reads both buckets, so the scan, the followers and the deleters can all repeat their work.

**The cost per key.** Comparing both histories takes a listing and a HEAD per version, which is quadratic for a key that keeps changing. A new key is
therefore one PUT with `If-None-Match: *`. A new version is one HEAD and one PUT: versions are copied oldest first, so the origin of the target's
current version says what is missing. A test counts these requests. Anything unexpected falls back to the comparison.

**The order of a restoration** is in a header of each copy.

| Order by | Fails when |
| --- | --- |
| The target's own order | A verification copies a lost version after its successors |
| The source's date | Gateways' clocks differ within a second, or the cluster time is reset |
| The version number | A metadata recovery reuses the numbers of lost writes that the target has; an unversioned bucket has none |
| Incarnation, number, then the target's order | An old version is copied after a recovery, and after its successors |
| **The same, with at most the incarnation of a newer version's copy** | An index is rolled back without a recovery. See [the bugs of replication](bug-replication-order-and-failures.md). |

**The scan is the verification.** Comparing only the listings' ETags would save two requests per version, but misses tags and metadata, which is
exactly what a gap in the feed loses. A follower requests a scan by raising a counter in the bucket's configuration, after it has taken its cursor.
That needs no coordinator. The price is that a gap restarts a scan in progress. Scanning by the feed's hash partitions would have made each key the
business of one task, but lists the target once per task.

**The target's key needs no right to delete.** A wrong current version, or a delete marker that the source has removed, is corrected by copying the
current version again. A restoration drops the duplicates.

**Deletions** wait for the delay, and also for the follower's watermark. Without the second, a short delay lets the copy of a version arrive after its deletion.
They are a job of their own, so that a mass expiry does not hold the recovery point.

**Failures.** An error that can only concern its key puts the key in the failure list at once. Another 4xx, or an unreadable source, does so after six
attempts. A 5xx or a timeout does after 16 rounds in which the target answers other requests, so an outage stops the recovery point. The first version stopped a task at a full list; then 101 keys
that the target refuses would have ended the backup of a bucket. Now copying continues, the recovery point stops, and a scan starts once the list is empty.

**Parts are read twice** at the source, because the index has no MD5 of a part, and a target with Object Lock needs one before the body.

## What MinIO showed

The tests in virtual time, against tristore, passed at once. The first run against MinIO 2025-01-20 with unusual keys did not.

| Key | MinIO | Effect, and change |
| --- | --- | --- |
| `dir/` | Stores a null version in a versioned bucket | Taken for suspended versioning, which blocked the task forever. One version is now accepted, and a second is a failed key. |
| `a//b`, `../a` | Refuses the PUT, and also the listing | The key stayed in the failure list after its deletion. A refused listing now counts as empty. |
| `a/b` beside `a` | Stores it, and does not list it | A restoration cannot find it. Only a verification reports it. |

Repeating the tests under load found that a restoration did not retry its first two requests, the checks of both buckets, and that its
attempts counted per key, so that a key with several versions failed in 1 of 52 runs with 10% of the requests failing. They now count per version.

## Measurements

`scripts/benchmark-replication`, with everything on one machine and on tmpfs, the photo mix, and 20 ms between the sites of each tristore cluster.
Each row is a single run. In each, the source was then killed and deleted, and the restored bucket had every version from before the recovery point, in order.

| Target | Cores | Offered PUT/s | Oldest recovery point | Copied when the load ended | Restored per second |
| --- | --- | --- | --- | --- | --- |
| tristore | 32, on a contended host | 1,200 for 35 s | 21.2 s | 38,546 of 42,329 | 641 |
| MinIO, whose own rate without versioning was 2,166 | 32 | 1,083 for 35 s | 16.7 s | 35,681 of 38,065 | 1,179 |
| tristore, paused for 10 s; two source nodes killed | 4 | 60 for 40 s | 26.2 s | 2,132 of 2,401 | 529 |

Up to 10 s of the recovery point's age is the interval between watermarks. The runs are too short to show a steady state: the backlog at their end was 2 to 3 s of uploads
at the two high rates. In the first row, the clients' p99 was 389 ms; no run without replication separates its share from the host's. Two more runs against
tristore at 1,200 PUT/s, of 50 s and of 40 s with faults, gave no result within a timeout of 170 s, which the restoration's rate alone would explain.

A restoration takes a HEAD, a read of the tags, a GET and a PUT in sequence for each version, so `--concurrency` and the latency should bound its rate. It was not tuned.

## Later changes

[Explicit identities and proofs](backup-invariants.md) replaced the batches, the order of unversioned copies, and the handling of MinIO's keys.
