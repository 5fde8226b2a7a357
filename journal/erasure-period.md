# Erasure with a bound

**Partly superseded:** repacked extents of encrypted objects are no longer rewritten; see [name-tables.md](name-tables.md).

## Problem

An extent was rewritten only at 30% garbage, so a deleted photo could stay for ever, with its key in the record directory.
Its row stayed in Pebble's tables, and in the last 32 KiB of an idle range's log.

## The cost of rewriting

All figures are calculated, for 4 PB on 9,000 drives at 2 bytes per byte. An extent holds 6,700 photos. If only 1% of them
are deleted per year, 99% of the extents have garbage after a cycle of 24.5 days. So everything is rewritten: 1.9 GB/s.

| Resource | Rewriting | For comparison |
| --- | --- | --- |
| A drive | 0.42 MB/s written; 0.21 MB/s read, and up to 0.42 read back | The scrubber reads 0.73 MB/s |
| A link, each way | 7 to 8.4 Gbit/s | Ingest at 40,000 PUT/s: 11; at the target of 80,000: 23 |
| Index | 11,800 relocations/s, over all cells | 80,000 PUT/s |
| CPU | 35 cores of 1,000 machines, if a photo costs a PUT's 3 ms | |

Drives and CPU are no obstacle. The links are the real price: a third of what the target needs, all the time, and 74 times
the mean ingest in object bytes. It is idle capacity outside the peak, and the repack class yields to clients.

| Option | Verdict |
| --- | --- |
| Rewrite | Built. It adds nothing to a PUT, keeps every proof, and covers existing data. |
| A key per object in its row | Not built. It avoids the traffic, but the collector finds rows through the keys in the record directory, which would have to be encrypted too. That needs a second index or whole-index scans. It is the next step if links are paid by the byte. |
| Zero a record in place, and update the parity | Not built. A crash between two slots damages the neighbors, and nothing is quarantined. |

## One time per location

Every extent and store has one time before which it holds no deletion. Scheduling, the command and health all compare it with a
cutoff. The times of the seal and of the last measurement did not suffice on paper: an old extent would be overdue at its first
garbage hint, and one that was open at a request would escape it. A rewrite that was planned before a request is abandoned.

The collector's sweep already read all rows of a group, so control needed no new work index. The quarantines of stray and moved
files are now in a file on each drive of the sweeping node. Those of stray files still restart if the group's maintainer changes.

## What Pebble keeps after a compaction

- A table that is moved or ingested into the last level keeps its tombstones. A deletion of an unused key forces its rewrite.
- Recycled WALs keep their old tails. A purge makes the present ones unrecyclable, so commits keep the benefit of recycling.
- The MANIFEST has the bounds of all past tables, and no call rotates it. With `MaxManifestFileSize` 1, Pebble rotates once the edits
  outnumber the tables, so a purge flushes until then. On a store of 14,000 tables that could take hours; it was not measured.

## A wrong guess

The first version passed the tests of the store, and failed the search of a cluster's drives: the deleted key was back in
the WALs. The collector had raised the range's epoch floor with a mutation that was addressed by that key. The entry now has the range's start key.

## Recovery extents missed a period of 30 s

In one simulation run of 4,142 schedules, 12 ended with overdue recovery extents, and 60 more ran out of real time while they waited for health.
The first failure message began with `RANGE_CANNOT_SPLIT`, so endless splits were suspected. The splits had ended, and the check tolerates that finding.

An extent is open, waits 5 s for clock errors, then for a checkpoint of every group, and then for its quarantine. There were two causes.

| Cause | Change | Gain |
| --- | --- | --- |
| Checkpoints were requested only when an extent was due, and started 11 s later. | Their period is at most a third of the erasure cycle. The default of 7 days is below that. The oldest checkpoint is replaced first. | With one range, the oldest extent lived 25 s instead of 39 s. |
| A store wrote one checkpoint at a time. Each took 0.4 to 0.9 s with 70 ms between sites, and a store led up to 21 ranges. | Up to 16 groups with about 4 MiB in all are written concurrently. Large groups keep their pace. | With 61 ranges offered to one store and a period of 45 s, it lived 34 s instead of 55 s. With both changes, seeds 11, 100259 and 101031 pass. |

## Hundreds of ranges

With 150 ranges and 70 ms between sites, recovery extents again lived 31 to 36 s. The 16 concurrent checkpoints overlapped everything but their
appends: an extent takes one stripe per round trip, each checkpoint needed two, and a store led up to 54 ranges.

Concurrent checkpoints now share stripes, as in a group commit. One store writes the checkpoints of 201 small ranges in 0.9 to 1.2 s.
Rows inside the manifest would have saved one of the two stripes, but every recovery and the retention read all manifests.

The table has the oldest recovery extent in a test with 201 ranges on one store, 70 ms and a period of 30 s. Without shared stripes, it exceeds the period.

| Change | Age |
| --- | --- |
| Shared stripes, 256 checkpoints at once, and ages that allow 2 s for the interval of the steps | 27.8 to 28.1 s |
| The same, with checkpoints and retention polled every second instead of every 2 s | 27.1 to 28.1 s; dropped for checkpoints |
| The first row, once a checkpoint [waited for the log](undelete-log.md#no-checkpoint-is-newer-than-the-log) | 28.6 s |
| An allowance of 4 s for checkpoints only | 28.6 and 29.5 s: the log extents of control were open for 5.5 s |
| An allowance of 4 s for seals too | 27.1 s |
| That, and the retention polled every second | 26.0 to 26.2 s |

Of those 26 s, 10 are the shortest quarantine and 5 the allowance for clock errors. A causal order of seals and checkpoints could replace the latter; it was not built.

Four of the five failing seeds that were repeated then failed later, after their metadata recovery. An extent with replaced name tables needs a search of the whole index
there. It read one range at a time, at three round trips each, and a pause of four times its duration followed: extents stayed for over 2 minutes.
The search now reads a page of 128 keys from 32 ranges at once. It still reads only one full page at a time, so that the load on a large index stays about the same; that load was not measured.

The CPU profile of these schedules is flat. The only polling per range that shows is the listing of all routes by the audit and the lifecycle rules in each
`collection_interval`, at about 6%. It stays, because a cached list could delay the audit of a new range by a period.

## The shortest period

Any period of three quarantines was accepted: 3 minutes, for example, although an extent is open for 10. The minimum is now the sum of the
delays that the settings impose. A test deletes an object from a new extent at that minimum, and searches the drives.

| Attempt | Period | Time until the object was gone, three runs |
| --- | --- | --- |
| Seal, three epochs, four rounds, two quarantines | 30 s; 52 s; 86 s | 36 to 40 s; 54 to 56 s; 70 to 80 s |
| The same, with at least 10 s for the quarantines | 34 s; 66 s | Within the period |

The first formula missed that an extent's quarantine lasts 10 s even if the setting is 0. The cycle had the same error: an eighth of a short
period is less than those 10 s and the rounds, so the cycle now leaves at least their sum.

## Not done

Boundaries cannot move, so they are only shortened. A large store's purge and the throughput of rewrites at scale were not measured.

## A delayed rebuild

A rebuild that waited between its reads and its write, for longer than a short quarantine, created a shard file after the erasure was complete.
The collector's deletion now makes the drive refuse writes to that extent for an hour, which exceeds the timeout of a repair. The list is only in memory:
the writer is normally the drive's own node, and an erasure does not complete while a drive of the group is offline. Having the rebuild delete its file
afterwards was rejected, because the file would exist meanwhile, and after a crash.

## The cost in 0.4.0

The *erasure cycle* is 7/8 of what remains of `erasure_period` after two quarantines: 24.5 days by default. Once per cycle, each index store is compacted,
and each extent is compared with the index:

| The deleted object is | What is rewritten |
| --- | --- |
| Encrypted and repacked | The extent's table of names: 0.15% of a 16 MB extent in a test, and by calculation 0.05% of a full one |
| Encrypted, and not yet repacked | Its extent, once: that repacks it |
| From before encryption | Its extent. With scattered deletes, each petabyte of such objects costs 1 GB/s of drive writes, by calculation. |

Rewrites yield to clients and repair. A longer period lowers the cost in proportion.

The shortest accepted period is `extent_max_age` + 3 × `epoch_interval` + 4 × `collection_interval` + 2 × `quarantine_period`, where the last term is at
least 10 s. It is also at least three quarantines, and 30 s. That leaves no time for the rewrites, so a cluster with data needs more.

## Requests and exclusions in 0.4.0

### Erase an account now

1. Delete its objects, with all their versions and delete markers, and abort its multipart uploads. A [locked](../docs/versioning.md#object-lock) version stays.
2. Start the erasure with the admin certificate, and follow it:

   ```sh
   tristore admin erase start
   tristore admin erase status --wait
   ```

3. Wipe or destroy the removed drives that `status` lists, and handle [what is not covered](../docs/erasing.md#not-covered).

`start` applies to everything that was deleted before it, in all buckets, so collect requests and start it once. It takes
`extent_max_age`, the rewrites, and `quarantine_period`. Lower those settings to finish sooner, and restore them afterwards:
the quarantine is also the time in which [a delete can be undone](../docs/recovery.md#undo-a-delete).

Without `--wait`, `status` summarizes what remains, and exits with 2 if anything does; `--json` lists every location.
An erasure that it has reported as complete stays complete.
In a large cluster, the groups of a restarted node can stay unexamined for 30 times `collection_interval`.

| Kind | It waits for |
| --- | --- |
| `extents` | The seal, a rewrite, and the quarantine. A rewrite needs all three sites and spare capacity. An `undecodable` extent stays until its unreadable objects are deleted. |
| `recovery_extents` | New checkpoints, and the quarantine. |
| `stray_files`, `moved_files` | Their own quarantine, and the end of any move or rebuild. |
| `index_store` | Every replica of the store to be current, and its changes to reach the [change log](../docs/recovery.md#what-is-kept). A removed or contradicted one keeps its rows, and blocks the whole store. |
| `set_aside_stores` | The quarantine, and verified quorums for all keys. Without a request, the node deletes `index/corrupt*` after 66 hours, with the default settings. |
| `drive` | Its return, or `tristore admin remove`. |

Nothing is erased while deletions are suspended.

### Not covered

- **Logs** have every deleted key with its access key, and need their own retention. So do saved traces and diagnostics.
- Files are unlinked, not overwritten. Use encrypted drives against recovery from free blocks or swap. Caches in memory are not cleared.
- Removed drives, copies of directories, and the index directory of a node that no longer has the index role.
- Range boundaries are permanent. An automatic split keeps the shortest prefix of a key that divides the range, which can be
  an account's name, and is the whole key if its neighbor differs only in the last byte. `tristore admin split`, and releases before 0.3.0, keep whole keys.
  `tristore admin ranges` lists them.
- Control stores are not purged. They have the names of deleted buckets, and the key of the first dangling entry that an audit found.
