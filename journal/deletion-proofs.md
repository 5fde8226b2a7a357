# Deletion proofs

## Problem

The collector believed the leader. An index replica that had lost rows and then led made it delete the shards of
live objects, although eight replicas were intact. A control leader without an extent's row made the sweep delete
the files at once. A check at restart closes the known way to get such a replica. This design assumes that it fails.

## Options

Only the last was built. The others were rejected by reasoning, so they have no numbers.

| Option | Why not |
| --- | --- |
| A consistency check before each deletion | It hashes the whole range for a question about a few keys. |
| The query as a log entry that every replica evaluates | The indexes are equal, but each batch of 1,000 keys is written to nine logs, and scans run in the apply path. |
| The collector asks two replicas and takes the union | It is safe, but cannot tell a concurrent DELETE from a wrong replica, so nothing is repaired. Index and control would each need the routing. |
| The leader asks a replica in another site (`replication.TwoSiteReader`) | Chosen: one mechanism for both stores, for one more round trip per batch. |

The second replica may be ahead. After a conflict the leader reads again: if its own result is unchanged, no
command explains the conflict. Pages of the whole-index search end at different keys while a range takes writes,
so they are compared up to the earlier end.

## What follows from it

- The answer of a rewrite's compare-and-swap needs no second replica, because the extent is measured again.
  The epoch floor is part of the compared result.
- Only the proposer computed whether a closed bucket had objects. That is now a read in two sites.
- A quarantine can be undone, so the row is deleted before the files. In the old order, one collector could restore
  an extent whose files another was deleting. A crash between the two costs a second quarantine.
- Quarantined extents are not repaired, so the second proof may be unable to read the directory. The search of the
  whole index takes over.
- Moves first skipped quarantined extents too, which predates undelete. A drain of half of a group then left the extents of
  deleted objects undecodable, and so could the rebalancing after a growth. Moves now copy them. A gateway also gave up on a
  quarantined extent before it had tried the whole stripe, so one wrong unit made an undelete fail.
- The audit restores a quarantined extent. It used to rewrite the records, without their version IDs.
- A row calls a slot complete until someone notices that its drive has failed. The sweep of a former drive
  therefore verifies the current file, and fills its gaps, before it deletes.

## Overwrites and trims

A control leader whose stored extent sequence was too low issued the IDs of existing extents again. A test that rewrote the
row showed it. Confirming each allocation in two sites would add two round trips to all of them, and would pass if the reissued
row equalled the existing one. The sequence is read from the store only when the state machine starts, so the leader compares
the sequence itself, once per term, and allocations wait for that. The same test gave a new bucket the ID of an
existing one, so the comparison and the wait also cover the creation of buckets.

A trim to the sealed length also rested on the leader's row, and ignored a suspension. The sealer now removes no block that it counted itself,
and repair none that it found. The scrubber removes the others, after a read in two sites.

## Quarantine of files without a row

Renaming into a trash directory would need an undo path, and would hide a former drive's files from readers. The files
stay, and the start times are in memory. A restart only lengthens the quarantine. The costs: a node that restarts
more often than `quarantine_period` deletes none of these files, and a moved slot frees its space one period later.

## Schedules

Audits and replica comparisons were due at a phase of the period with no stored state, so a restart at that minute
skipped 30 days. The map now has nine audit watermarks, and each replica stores the time of its last comparison.
Dangling counts are a sorted list, because the encoding of a protobuf map has no fixed order and would make control
replicas differ. They are keyed by index key, so that splits leave no stale count.

## Cost

The first version kept the limit of four extents at a time, on the guess that more round trips would not matter.
Simulation seed 1143, with 70 ms between sites and hundreds of nearly empty extents, then still had shard files
two minutes after the last DELETE. The limit now counts size, and admits up to 64 small extents. One run of that seed
then emptied the drives in 8 s. Throughput on large extents was not measured.

## A paused collector and a second quarantine

The command that deletes a row checked only that the row was quarantined. A collector that paused after its second proof could therefore end a later
quarantine of the same extent at once; `TestPausedCollectorDoesNotEndALaterQuarantine` reproduced that. The command now carries the quarantine's start.
It does not carry the revision, because a change of the row during a 20-hour search of the index would then void the search.

## The collector in 0.4.0

A record without an index row may be garbage, or may belong to a PUT whose gateway is paused before its commit. Epochs
exclude the second case without a timeout. Control advances the **epoch** every 30 seconds, and an extent has the epoch of its allocation.
Each commit carries the lowest epoch of its extents, and a range rejects commits below its replicated **epoch floor**.

One storage node maintains each placement group, and yields it while it cannot reach a storage node that is up. It measures an extent after the seal, again when overwrites
and deletes have released 30% of it, and once per `audit_period`:

1. It reads the record tables of the extent's stripes, and looks up each key.
2. Before it accepts a record as unreferenced, it raises the floor of that key's range above the extent's epoch, so no gateway can still commit it.
3. It records whether the extent should be [repacked](../docs/architecture.md#repacking). An extent without referenced records is quarantined for `quarantine_period`.
4. After the quarantine it repeats the lookups, and deletes the extent or, if it finds a reference, restores it.

The keys of an undecodable extent are unknown, so one node scans the whole index for all such extents together.

Control renews the epoch of the sealed extents of an upload that lasts ten epochs, unless they are quarantined, so a slow upload
holds back only its own extents. A renewal voids a measurement in progress.

No deletion rests on one replica. For each such read of the index or of control, and for the emptiness of a
bucket, the leader has a replica in another site repeat the read at the same or a later log index. If they
disagree, the read fails, all replicas of the group are compared, and the minority is replaced.

Shard files without an extent, and those of a slot that has moved, also stay for `quarantine_period` and are
then checked again. Quarantines and upload ages use the
cluster time. Nothing is deleted while that is unknown, or while deletions are suspended.

Every extent and index store records a time before which it holds no deleted object. Before that time is `erasure_period` old, the
extent is measured and, with any garbage, rewritten, and the store is purged. A repacked extent holds its encrypted records without their keys.
Those are in a **name table**, a small extent of its own, and only that is rewritten. Without its table, an extent counts as undecodable. See [Erasing deleted objects](../docs/erasing.md).

The auditor compares every range with the extent table once per audit period, reports dangling entries
by key, and restores the quarantined extents that they refer to. It also aborts multipart uploads older
than `abandoned_upload_age` that no rule covers. Storage nodes apply [lifecycle rules](../docs/versioning.md#rules).
