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

Not detected at the start: a MANIFEST whose synced end is truncated or zeroed, and a missing WAL that has a successor. They leave the
same gap until the consistency check. The row in each WAL would cover both.

**OPTIONS.** It has no checksum, and `Open` failed for good at 47 of 2,938 offsets, in the names of the comparer and the merger and
in the WAL directory. Those never change, and the MANIFEST has the comparer's name too, so the file now reads as empty.

Wrong guess: that damage in a table's properties block, which Pebble reads without its corruption callback, would fail the store
at every start without moving it aside. Opening the table reads that block first, with the callback. All 1,879 offsets of two tables recovered.

## Background errors

Pebble retries a failed flush or compaction at once: 2.4 million jobs in 10 minutes in a test where `fstat` fails. Its listener
runs under the database mutex, so a sleep there would block writes. The listener fails the store instead, and the reopening
after 2 s is the backoff. Canceled compactions do not reach the listener (Pebble 2.1.7, `handleCompactFailure`).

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
