# Erasure without rewriting

**Decision.** A repacked extent holds its encrypted records without their keys. The keys are in a name table, an extent of its own, and an erasure replaces only that.

## Problem

With 1% of the photos deleted per year, a full extent of 6,700 photos loses 4.5 per erasure cycle, so 99% of the extents were rewritten every 24.5 days.
Erasing the row makes the bytes undecryptable, but the record table still has the object's key, and the collector needs those keys for its proofs.

## Options

Only the chosen one was built.

| Option | Why not |
| --- | --- |
| Hash or encrypt the keys in place | The collector must look a key up, so whatever it can read, a tool with every drive can read too. |
| No keys at all; search the whole index, as for undecodable extents | One scan of 25 billion rows takes hours and serves 16,384 extents, on one node. Space would return in weeks after a large expiry. It remains the fallback. |
| Reverse rows in the index | About a quarter more index, nine times replicated. A partial recovery could return a row after its reverse row was dropped. |
| Tables as objects in a system bucket | The quarantine would protect the table's row, and not the dropped names. |
| One table for many extents | Fewer rows and files, but its rewrite races the collection of each of them. |

The chosen table lists keys and not records. It can therefore be written before the output's first stripe, and the output's entries name it, so
neither a crash nor a recovery of control leaves unnamed records without a table. To the collector it is an ordinary extent, which is referenced while it is the last
of its output or has a referenced key that no later one has. That gives it the quarantine, the second proof, repair and the erasure reports unchanged.

Separate outputs for clear-text and encrypted records would merge small extents for ever, since each merge would yield two again. An output may hold both,
and only garbage among its named records makes it due.

## Numbers

| | Blocks per drive |
| --- | --- |
| Rewriting 100 photos of 160 KB on 6+6, measured in virtual time | 653 |
| Replacing their table | 1 (0.15%) |

By calculation, a full extent's table has 0.5 MB with keys of 64 bytes, which is 0.05%. An ingest extent that repacking would have left alone is still rewritten
once, at its first erasure. If that is true of all, and the cluster grows by a fifth per year, it adds 0.2 rewrites per year to the 14.9 of before: 1.3%.
The compaction of the index stores is unchanged.

The price is a second extent, with its row and its files, for each repacked one. An output under eight times the size of its table keeps its keys.

## Rows that return after their table is gone

`attest --accept-data-loss` can continue from an index of any age. A returned row then read and
audited as intact, because its bytes were never rewritten, but no table had its key, and the collector later deleted its extent.

| Option | Verdict |
| --- | --- |
| Treat every extent with a replaced table as undecodable after such a loss | It rewrites nearly the whole cluster. |
| Let the audit compare each row with the tables | One table read per extent and range, and only if the operator runs it. |
| Record the epoch of the loss, and end the quarantine of those extents with the search of the whole index | Chosen: it costs nothing until an extent is deleted, and the search already restores and evacuates what it finds. |

The first fix assumed that a table's quarantine covers an ordinary recovery. A test that stalled the log of the index for longer lost the object in the same way.
Every incarnation now records the epoch. Comparing the recovery point with `quarantine_period` was rejected: the point is known only after the
rows are restored, the period may have been raised since the deletion, and a recovery of control can lose the recorded epoch.
