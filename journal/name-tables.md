# Erasure without rewriting

**Decision.** A repacked extent holds its encrypted records without their keys. The keys are in a name table, an extent of its own, and an erasure replaces only that.
The idea and the first table of options come from commit 261b4f9. The format and the proofs are new, and the numbers are of this tree.

## Problem

With 1% of the photos deleted per year, a full extent of 6,700 photos loses 4.5 per erasure cycle, so 99% of the extents were rewritten every 24.5 days.
Erasing the row makes the bytes undecryptable, but the record table still has the object's key, and the collector needs those keys for its proofs.

## Where the names are

Only the chosen option was built.

| Option | Why not |
| --- | --- |
| Hash or encrypt the keys in place | The collector must look a key up, so whatever it can read, a tool with every drive can read too. |
| A key for each name, in control's row of the extent | Control is not purged, and 16 bytes for each of 25 billion names do not fit. |
| No keys at all; search the whole index, as for undecodable extents | One scan of 25 billion rows takes hours and serves 16,384 extents. Space would return in weeks after a large expiry. It remains the fallback. |
| Reverse rows in the index | About a quarter more index, nine times replicated. A partial recovery could return a row after its reverse row was dropped. |
| One table for many extents | Fewer rows and files, but its rewrite races the collection of each of them. |
| Unnamed records at ingest too | The table would have to be durable with each stripe: a second write for every PUT. |

## Changes from 261b4f9

| That tree | Now | Why |
| --- | --- | --- |
| A table is a set of keys, and an unnamed record has no version ID. | Each record has the index of its name, and keeps its random version ID. An erased name leaves a hole. | The scan yields ordinary named records, so the proof, the repacker and the recovery's search for merged copies are the existing ones. |
| A row lists several tables, and a table is kept while it has a referenced key that no later one has. | A row has one table, which changes in the same update as the erasure time. | The rule below covers returned rows anyway, so the second mechanism could go. |
| The table and its extent are each compared with the index. | Only the extent is. The table copies its erasure time. | Half the lookups. |
| Each recovery records an epoch in the header. | The table records the incarnation of its first hole. | Nothing new to recover. |

## Rows that return

Both earlier versions of 261b4f9 lost an object in one way. A recovery returned a row whose name was erased. The row read well, because its bytes were never rewritten, but no table had its key, and the
collector later deleted the extent. A lost relocation does that to an object that nobody deleted.

A hole is therefore a proof only in the incarnation that made it. Otherwise the collector still moves the named records out, and then leaves the extent to the search of the whole index, which moves
the rest. A missing table takes the same path. A later table inherits the older incarnation, and none is written from a measurement that began during a recovery.
After one recovery, nearly every old extent needs that search at the end of its life: 16 TB per search.

The recovery's own search for copies reads every table on the drives, and not the one in the row, because the recovered row can name a deleted one. An output without a readable table counts as unscanned, so no row is removed on its evidence.

## Numbers

| | Rewriting | With name tables |
| --- | --- | --- |
| 1 of 100 photos of 160 KB on 6+6, in virtual time: blocks per drive | 653 | 1 (0.15%) |
| 6 of 600 photos, 12 processes: bytes written | not run | 10,505 of 96,000,000, in 30 s |

An earlier run, with the same thresholds, also rewrote 3.2 MB (3.3%). It had stopped repacking as soon as the counter, which includes merges, reached the size of the photos, so some extents were presumably
small or not repacked. The test now waits until repacking has ended. The bound of 2% holds only from then on.

In each run, a tool with all files and the master key found 12 of 12 names and wrapped keys and decrypted all 6 photos after their deletion. After the erasure, and again after a recovery, it found none, and still decrypted the other 594.

By calculation, a full extent's table has 0.5 MB with keys of 64 bytes. A cycle at 4 PB reads and writes 2 TB of tables, which is about 10 Mbit/s on a link for half of the cycle, and makes 25 billion lookups, as before.
An ingest extent that repacking leaves alone is rewritten once, at its first erasure. If that is true of all, and the cluster grows by a fifth per year, it adds 1.3% per cycle.

The price is a second row and a second set of files for each repacked extent, and garbage below `compaction_garbage_percent` now keeps its space. An output keeps its keys if it is under 8 times their size, or under 50 times one block in each data slot: 1.2 MB with 6+6, and 17 MB with 84+60.
No code on the path of a PUT or GET has changed.

## Wrong guesses

- A table whose output was abandoned before its first stripe seemed to go with that output. An empty extent has no record that names its table, so the table stayed until the next audit.
- One factor of 8 for the whole table seemed enough. The padding of the table then raised 1 MB of photos from under 2.10 to 2.11 bytes per byte, and failed the test of packing.
- A search of the raw files seemed a sufficient check. It misses a name that crosses a unit or a block, so the tool assembles the extents first.
