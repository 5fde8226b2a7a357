# Damaged stores, diverged replicas and failed syncs

## Missing and truncated files

The known defect was a store with a missing MANIFEST, which was reopened every 2 s forever. A test that removes, empties and
garbles each kind of Pebble file found that it was one of seven cases in 15.

| Damage | Before | Now |
| --- | --- | --- |
| MANIFEST, a table, the format marker or both markers removed | Every open fails | Moved to `corrupt/`, and refilled |
| A table emptied or garbled (its size differs) | Every open fails | The same |
| The MANIFEST's marker removed | Pebble creates an empty database and replays the old WAL into it. With a descriptor in the WAL, every open fails; otherwise stray rows stay. | Rows without an identity are corruption |
| MANIFEST, OPTIONS or the WAL emptied or garbled | Recovers | Unchanged |

Treating every error of `Open` as damage would be shorter. It was rejected: after a downgrade, or with a second process on the
directory, all nine replicas would move their stores aside. The causes are listed instead. One of them is matched by its text,
because Pebble has no error value for it; the test fails if a new version changes that text.

## One inverted bit

That test replaced whole files. Inverting one bit at each offset of a small store found two more cases.

**The MANIFEST.** Pebble 2.1.7 ends the MANIFEST at its first invalid chunk (`versionSet.load`), whatever follows. If the
dropped edits are flushes, all older tables still exist, so `Open` succeeds, deletes the newer tables and replays the newest WAL.
That is not a rollback: the store has current applied indexes and lacks rows below them. The Raft log would show the gap, but it is
truncated every 32 KiB. At 58 of 177 offsets the store opened with a key missing, and in a cluster a linearizable read returned an
overwritten value. Only the consistency check, once per audit period, would have found it.

| Option | Verdict |
| --- | --- |
| Take every invalid chunk for corruption | Replicas flush at about the same time, so one power loss could move several healthy stores aside. |
| Only an invalid chunk that a valid one follows | It misses the last edit, which is the most likely one to be a flush. |
| Compare the WAL's first sequence number with the MANIFEST's last | It needs a second `Open`, and an interrupted ingestion leaves a legitimate gap. |
| A row in each WAL that names the previous WAL | Exact, but a change of the disk format. |
| **An invalid chunk that an interrupted append cannot explain** | An append leaves a prefix, possibly with zeroed sectors. The check reads the file once before `Open`. |

A MANIFEST whose synced end is truncated or zeroed, and a missing WAL that has a successor, leave the same gap. See
[Lost synced data](#lost-synced-data).

**OPTIONS.** It has no checksum, and `Open` failed for good at 47 of 2,938 offsets, in the names of the comparer and the merger and
in the WAL directory. Those never change, and the MANIFEST has the comparer's name too, so the file now reads as empty.

Wrong guess: that damage in a table's properties block, which Pebble reads without its corruption callback, would fail the store
at every start without moving it aside. Opening the table reads that block first, with the callback. All 1,879 offsets of two tables recovered.

## Lost synced data

The [ledger](replica-verification.md) has since replaced the sync markers and the parsing of the MANIFEST.

A MANIFEST without its end looks like one whose append was interrupted, and Pebble notices neither a missing WAL nor one that ends
at a record boundary. It replays the later WALs, so rows are missing below the applied indexes. A false positive is worse than the
defect, because after a power loss of all sites every store opens at once. The first three options were rejected from Pebble's
source, without a prototype.

| Option | Verdict |
| --- | --- |
| A gap in the sequence numbers | Inexact both ways. An edit's `LastSeqNum` is an upper bound that includes unflushed WALs, so it can hide the loss of one. A direct ingestion takes its numbers before its edit is written while later batches reach the WAL, so an interrupted ingestion and a lost one leave the same gap. |
| A counter or a chain of rows in each batch | The log writer, the apply workers and the event loop commit concurrently. It needs a lock around their commits, and more keys in each batch. |
| A row in each WAL that names the previous WAL | Pebble rotates inside a commit and has no hook there. The earlier verdict "exact" was also wrong: it misses a direct ingestion, which is only in the MANIFEST. |
| **An empty file whose name has the synced size** | It is created after the sync, so a crash can only lose it or leave an older one. It is directory metadata, so it does not share the fate of file data, and a journaling filesystem orders it before the deletion of a flushed WAL. |

A WAL's marker shares the directory sync of Pebble's rotation. A MANIFEST's costs a rename and a directory sync for each flush,
compaction and ingestion. Whether a WAL is still needed is read from the MANIFEST, so the removal of a marker needs no order. The start
also syncs the MANIFEST: a killed process can leave an unsynced edit, whose WALs Pebble would then delete.

| Test | Result |
| --- | --- |
| The MANIFEST and two older WALs truncated, zeroed, with stale contents, or removed | 189 variants opened with a row missing without the size comparison, and none with it. |
| 300 seeds of 8 starts, with power losses and kills before random file operations of commits, rotations, flushes, compactions, both kinds of ingestion and recoveries | All 44,654 disks opened with their identity and acknowledged rows. |
| The same, with the marker written before the sync, or with the markers of flushed WALs checked | The first seed fails. |

`BenchmarkPropose/groups=18/rate=80000`, 400,000 commands, nine stores on one ext4 disk and 22 cores, in alternating runs:

| | CPU per command, µs | p50, ms | p99, ms |
| --- | --- | --- | --- |
| Before | 126.6, 129.1, 125.2, 132.0 | 42.9, 43.0, 43.2, 43.7 | 68.0, 76.4, 79.5, 75.0 |
| With markers | 124.2, 129.4, 130.4, 135.5 | 42.3, 43.3, 44.0, 42.6 | 73.0, 68.8, 80.8, 63.7 |

Not detected: a loss that includes the marker. A loss in the newest WAL before an ingestion, which survives in the MANIFEST, also left
a gap, until [each ingestion began with a flush](#a-failed-store-that-never-closed).

`CrashClone` of Pebble's `MemFS` can deadlock with its `Link` and `ReuseForWrite`, which take a read lock twice, and it undoes every
unsynced removal. The crash test excludes the first and applies removals at random.

## A failed store that never closed

The crash test first emulated a kill with an I/O error, and 4 of 200 seeds never ended (2 of 80 without the markers). A failed store
discards new tables and links, so every job that reads tables fails, and Pebble repeats it forever. `Close` would end that, but the host
first waits for its calls to return. Pebble makes a call wait for such a job in two cases:

- An ingestion that overlaps a memtable is queued like one, and its flush reads tables to choose their level. A later ingestion, a
  stalled commit and `Open` wait for that flush.
- At `L0StopWritesThreshold`, commits wait for a compaction. This one was found in Pebble's source, and then reproduced.

| Option | Verdict |
| --- | --- |
| Keep the discarded tables in memory | It ends the loop after a write error, but not after a read error. |
| Serve empty tables after the failure | A concurrent read could return a wrong answer. |
| Abandon the database and its blocked goroutines | Each failure leaks the memtables and the block cache, and every commit needs a second goroutine. |
| `DisableIngestAsFlushable` alone | All commits block during the flush before an ingestion. |
| **The same, with a `Flush` before `Ingest`, and a level 0 stall outside Pebble** | Calls wait only for memtable flushes, which read nothing. The replica is frozen, so no new row overlaps its tables after the flush. |

One store on tmpfs and 10 shared cores commits 100 rows of 200 bytes every 2 ms, and installs 20 snapshots of 8 MB in about 9 s, half of
them over unflushed rows. Three alternating runs of a temporary test:

| | Commit p99.9, ms | Slowest commit, ms | Install p50, ms | Flushes | Compacted, MiB |
| --- | --- | --- | --- | --- | --- |
| Before | 1.5, 1.9, 2.0 | 37, 35, 41 | 1.6, 1.6, 1.4 | 20 | 475, 484, 464 |
| `DisableIngestAsFlushable` alone | 75, 65, 63 | 81, 76, 75 | 47, 37, 41 | 11 | 472, 491, 495 |
| With the flush | 1.5, 1.3, 1.5 | 4.5, 1.7, 2.1 | 39, 38, 43 | 21 | 628, 572, 610 |

The cost is one flush for each large snapshot, for which only that replica waits, and 27% more compaction at this rate of snapshots.

`Open` still waits for the flush of a queued ingestion that it finds in a WAL. Only earlier releases write those, so it
takes a failure or a damaged table in the first start after an upgrade. Pebble has no hook that ends that wait, so [the flush is made to succeed](bug-first-start-repeats-a-flush.md).

The crash test injects `EIO` again, beside the kills, and now also into reads. That, and the review of the markers, found:

| Finding | Fix |
| --- | --- |
| If the last directory listing of `Open` fails, `Open` returns while its compactions run, and they panic. | The error fails the store, and Pebble gets an empty list. |
| Pebble panics if `fstat` of a recycled WAL fails. | The error fails the store, and Pebble gets size 0. |
| An I/O error of `pebble.Peek` skipped the checks of the MANIFEST and the markers (found by reading). | It fails that start. |
| `errorfs` does not wrap a recycled file, so the test never crashed or failed at a write or sync of a recycled WAL. | The test wraps it. |
| The version of the test without `EIO` copied the disk for a power loss before 1 in 12 operations, and no longer 1 in 8. | 1 in 8 again. |

With 300 seeds for each of four kinds of disk, all 439,840 copies opened with their identity and acknowledged rows. So did a store
after one error, or lasting errors, at each operation of its start.

Without the fix, 5 of 200 seeds with failing syncs hang. With the marker written before the sync, or with the markers of flushed WALs
checked, the first three seeds fail on every kind of disk. Without the sync of the MANIFEST at the start, 100 seeds pass on a healthy disk and
with failing syncs, so the crash test does not show that this sync is needed.

## Control replicas

The index's schedule of consistency checks moved into the replication package, and the control leader runs it too. A stray row in
one control store stayed for good, and is now gone within one audit period.

## Background errors

Pebble retries a failed flush or compaction at once: 2.4 million jobs in 10 minutes in a test where `fstat` fails. Its listener
runs under the database mutex, so a sleep there would block writes. The listener fails the store instead, and the reopening
after 2 s is the backoff. Canceled compactions do not reach the listener (Pebble 2.1.7, `handleCompactFailure`).

The retries still ran between the failure and `Close`, which waits for snapshots and open views. In simulation seed 101 a delayed
snapshot made that wait last, and virtual time stopped. A concurrency limit of 0 does not help, because Pebble reads it only when a
job succeeds. Pebble exports its scheduler only without the timer that raises the concurrency, so the store has its own, which
starts no compaction after a failure. The first scan of table statistics after `Open` also retries without a delay until `Close`,
and has no such hook.

Wrong guess: that a control voter with a missing MANIFEST was not replaced. A failed open was already reported in the heartbeat. The
voter that was never replaced had a store that opened and then failed at its first write: control reopened it without a delay,
and reported no failure. In virtual time that test never ended. Control now reports the failure and waits, as the index does.

## The diverged mark

A replica that had failed a consistency check forgot that at a restart, and a test read its wrong value through it. The mark
is now a synced key in the replica's state span, which the install of a snapshot already clears atomically. Older binaries ignore
the key, so the format version is unchanged.

Not addressed: the verdict is one message, and a split that a replica applies before it arrives gives the children unmarked
rows. The next check of each range finds both cases, one audit period later.

## ENOSPC at a sync

Without `O_DIRECT`, the kernel can keep the pages of a failed writeback as clean, and repair then verified blocks that the
medium lacked.

| Option | Verdict |
| --- | --- |
| Truncate the file, or punch a hole, after the failure | The range can hold blocks that an earlier write made durable. The sealer takes an absent block as proof. |
| Remember the range in the drive | The cache outlives the process. |
| **Evict the file's pages whenever it is opened to read the medium** | It also keeps the scrubber from verifying the cache. It costs nothing with `O_DIRECT`. |

The test observes the eviction with `mincore`. A failing writeback itself was not reproduced on a real filesystem.
