# A change log without gaps

## Decision

- Every replica commits one record of encoded changes with each apply batch, and deletes it once a leader has archived it. That adds no sync. Snapshots carry the records.
- A checkpoint is taken at a marker entry. One replica in each other site hashes the same state, and one equal digest is needed.
- A leader writes a change only after other voters have confirmed its change digest, a hash chain over the changes of all entries.
- A link carries the time of a confirmed read. The recovery point is the minimum over all keys.

## Problem

Unarchived changes were only in memory. A range move, or a restart of all replicas, dropped about 2 s of them, and nothing reported that unless the range changed again.
A recovery printed the newest time of any range. A diverged leader's checkpoint outlived its repair, and a later recovery lost every object.

## Options

Only the chosen ones were built, so the others have no numbers.

| Question | Rejected, and why |
| --- | --- |
| Where changes stay | The Raft log has commands, whose changes depend on rows that no longer exist. Records on the leader alone are lost with one drive. |
| Moves | If removed replicas archived their own changes, the new leader could not report the lag. A move that waits for the log stops when the drives are full. |
| Deleting records | One truncation per store is cheaper than point deletions, but one leaderless group would retain the records of all. |
| The digest | The consistency check reads all nine replicas, and a store skips it beyond 24 at once. It runs only after a disagreement. |
| Idle ranges | Without links they look like a stalled log. By calculation, a link every 2 s is 250 GB of retained log for 7,000 ranges, and one a minute is 8 GB. |
| Erasure | Discarding records would make a gap. A purge waits for them instead; an erasure needs writable drives for its checkpoints anyway. |

## Changes of a diverged leader

At first a replica that learned of its divergence invalidated its log since the last checkpoint (commit 36dd516). That missed a divergence that later
writes had overwritten, or that no check had found before the loss, and it turned every found one into a gap.

| Option | Result |
| --- | --- |
| A hash of each apply batch | Batches end at different entries on each replica. |
| Hashes of single entries in the buffer | A new leader's first batch can begin before the coverage, and the others have released those entries. |
| Compare after the write, and invalidate | The log is wrong until the comparison, and has a gap afterwards. |
| A marker entry before each write | It doubles the entries of a range with few changes, and a host command interrupts the apply pipeline. |
| **A chain in the applied position, compared by one call per store before each write** | The diverged leader writes nothing, the check replaces it, and its successor writes the right changes. The invalidations and the second pass over the log are deleted. |

Only the last was built. Three details were not obvious:

- A diverged leader may compute no change at all. Extending the coverage over such entries released the followers' right changes, so it needs agreement too.
- The row of an entry's results is written during the next entry or the flush, so the chain skips the rows that the log omits. Control wrote its counters
  and summaries in the flush, and now does so with each command.
- The chain cannot start while replicas of 0.3.0 apply entries. It starts at the first marker, and a range without one is due for a checkpoint.

In one run of the main job at 400 PUT/s on `tristore dev --site-rtt 20ms`, the profiles of all 12 nodes had 81.75 s of samples. The chain had 0.08 s and the
handlers of the comparison 0.03 s, together 0.13%. That omits the transport of the calls, eight per leading store every 2 s.

A quarantine does not wait for a log that lags. The log stops when the drives are full, so waiting would keep a full cluster from ever freeing space.

## The reported recovery point

Seed 30 once lost writes from before the point that `status` had reported. It did not recur in four complete runs of that commit, so the cause is inferred. The code understated the age in four ways:

| Case | Reported | Now |
| --- | --- | --- |
| A range without a leader | At most 10 s | Unknown, and at least the age of any replica's oldest buffered change |
| A new leader, until its next write of the log, which can block | At most 10 s | The current leaders count. |
| A node whose store was still opening | 0 s, from its heartbeat | The survey that proves the coverage of the key space carries the lag. |
| A gap without a time | The time since this leader noticed it | The age of the checkpoint |

Counting every follower without a cap was rejected: one that is cut off would raise a finding for as long as the partition lasts.
Schedules with 16 KiB buffers then showed the opposite error. While the buffer overflowed faster than checkpoints finished, the point stayed at
the first overflow, 160 to 220 s earlier (seeds 18, 31, 45). A gap now begins at the last checkpoint at the earliest.

## Cost

`BenchmarkCommit/limit=4000` at 10,000 PUT/s, with a temporary observer that released its batches every 2 s instead of archiving them.
The runs alternated on a shared machine with a load average of 14 to 20. The figures are µs of CPU per PUT, for nine replicas and the clients.

| Buffer | Runs | Mean |
| --- | --- | --- |
| In memory | 315, 359, 338, 346 | 340 |
| Stored | 379, 389, 359, 413 | 385 |

The 45 µs are 1.6% of the 2,900 µs of a PUT on the reference cluster. The two pairs that ended with equally many ranges differed by 30 and 20 µs.
The digests and the confirming reads were not measured.

## Wrong guesses

- A log extent's erasure time was its allocation. A change that waited beyond the start of an erasure then escaped it. The allocation now carries the time of the oldest change.
- The first test of a hidden divergence failed for another reason than was recorded here: its own `undelete` had restored the objects. An unconditional
  DELETE writes its tombstone whether or not the row exists. The defect was real for changes that depend on rows: with `If-Match`, a recovery returned
  the deleted objects and `undelete` found nothing, both without a reported gap.
- In 2 of 20 runs of seed 3, purges never ended. The first guess was that checkpoint views starve the purge's wait for Pebble snapshots, but views are no snapshots.
  Logging the purge's error showed batches that were never released. A follower's apply batch can end with entries without changes, after the
  leader's last batch, and an idle group's coverage never reached it. The leader now extends the coverage to its applied index.

## What is kept in 0.4.0

| | |
| --- | --- |
| Change log | Each store writes one stripe every 2 s for all groups that it leads, if any has changed, and otherwise once a minute. No request waits for it. A change is written only after a replica in another site has computed the same one. Until then every replica keeps the changes, through restarts and moves, in up to 1/32 of `memory_limit` per store. |
| Checkpoints | Each group writes one per `checkpoint_period` or third of the [erasure cycle](../docs/erasing.md#cost), whichever is shorter, after 256 MiB of changes, and after a gap in its log, at up to 32 MiB/s per store. Each is read back, and counts only if a replica in another site has the same rows. |
| Recovery extents | They satisfy the durability rule, and are scrubbed and repaired like the others. `tristore admin capacity` shows their size. |
| Retention | An extent is deleted `quarantine_period` after every key has a newer checkpoint. A deleted key is therefore gone from them after about `checkpoint_period` plus `quarantine_period`, and within `erasure_period`. |

A recovery loses at most the last 10 s of writes, also without the data drives of one site and one more. It can lose more in these cases:

| Case | Also lost |
| --- | --- |
| No placement group accepted writes. | The changes since then |
| That lasted until the replicas' space overflowed, and the next checkpoint is not finished. | The changes that did not fit |

In the last case, both commands print the missing keys and interval; `undelete` does so also after the checkpoint. A versioned key can then lose a
version, or regain a deleted one. Control is restored up to the interval, and later extents and placement groups are found from their shard files.

The recovery point that `recover` prints is the earliest of all ranges. An idle range makes it up to a minute earlier than the first lost write.
`tristore admin status` shows the age of the recovery point, and health shows `RECOVERY_POINT_OLD` once such a case has lasted 10 s. While a range has no leader, the point is unknown.
A recovery point that is older than `quarantine_period` can refer to deleted extents.

[formats/recovery.md](../docs/formats/recovery.md) describes the extents.
