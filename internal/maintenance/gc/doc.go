// Package gc reclaims the space of unreferenced records.
//
// Invariants:
//  1. Every read on which a deletion rests, of the index or of control, has the agreement of replicas
//     in two sites. A leader's answer alone only selects what to examine.
//  2. A record is unreferenced only if one linearizable snapshot of its key shows no overlapping
//     locator and an epoch floor above the extent's epoch. No later commit can then refer to it,
//     however long its gateway was paused. Clocks and leases decide when to look, never the result.
//  3. An extent is quarantined only after one complete scan finds every record unreferenced,
//     or, if it cannot be decoded, after a scan of the whole index under raised floors does.
//     A rewrite proves nothing by itself: the extent is measured again afterwards.
//     A renewal of the extent's epoch voids the proof, and a quarantined extent is never renewed.
//  4. A row is deleted only if that proof succeeds again after the quarantine. If it finds a
//     reference, the extent is restored.
//  5. A shard file is deleted only after its row. Rows precede their files, and extent IDs are never
//     reused. A file that is found without a row passes through a quarantine of its own.
//  6. Every step is idempotent, so any number of nodes may collect the same extent.
//  7. Extent.ErasedBeforeMs advances only to the start of a complete scan that finds every name referenced,
//     or replaces the name table by one with only those. An unnamed record is encrypted, and its key is erased with its row.
//  8. A tombstone is written only after the proof of 4. It precedes the deletion of the row, where the drive has space for it.
//  9. An erased name keeps the proof of 2 only in the incarnation that made it. After a recovery, and
//     without its name table, an extent needs the scan of the whole index, as if it could not be decoded.
//  10. A quarantine ends only once the leaders of all ranges have shown that the change log has passed its start.
//     If the cluster is out of space, it ends with tombstones instead.
//
// # Protocol
//
// A record without an index row may be garbage, or may belong to a PUT whose gateway is paused before its commit.
// Epochs exclude the second case without a timeout. Control advances the epoch every 30 seconds, and an extent has
// the epoch of its allocation. Each commit carries the lowest epoch of its extents, and a range rejects commits
// below its replicated epoch floor.
//
// One storage node maintains each placement group; a node that cannot reach every live storage node yields its
// groups. The maintainer measures an extent after the seal, again when overwrites and deletes have released 30% of
// it, and once per audit_period:
//
//  1. It reads the record tables of the extent's stripes, and looks up each key.
//  2. Before it accepts a record as unreferenced, it raises the floor of that key's range above the extent's
//     epoch, so no gateway can still commit it.
//  3. It records whether the extent should be repacked. An extent without referenced records is quarantined for
//     quarantine_period.
//  4. After the quarantine it repeats the lookups, and deletes the extent or, if it finds a reference, restores
//     it.
//
// The keys of an undecodable extent are unknown, so one node scans the whole index for all such extents together.
//
// Control renews the epoch of the sealed extents of an upload that lasts ten epochs, unless they are quarantined,
// so a slow upload holds back only its own extents. A renewal voids a measurement in progress.
//
// No deletion rests on one replica. For each such read of the index or of control, and for the emptiness of a
// bucket, the leader has a replica in another site repeat the read at the same or a later log index. If they
// disagree, the read fails, all replicas of the group are compared, and the minority is replaced.
//
// Shard files without an extent, and those of a slot that has moved, also stay for quarantine_period and are then
// checked again. Quarantines and upload ages use the cluster time, without its steps. Nothing is deleted while
// that time is unknown, or while deletions are suspended.
//
// A blocked rebuild is the one exception to the quarantine. If no drive has free space for a slot, control also
// counts the files of moved slots, and a drive whose rebuilds do not fit deletes those, one slot at a time. It
// first reads the file that replaced each one and checks every unit, and replicas of control in two sites must
// show that slot as complete before and after. The recovery points must contain the move. The files of an extent
// that is open, awaits a seal or has a lost stripe stay.
//
// Every extent and index store records a time before which it holds no deleted object. Before that time is
// erasure_period old, the extent is measured, and the store is purged, which destroys the data keys of deleted
// objects. A repacked extent keeps the keys of its encrypted records in a name table, a small extent that is
// replaced alone; other garbage needs a rewrite. A lost table, or a name that was erased before a recovery, proves
// nothing, so such an extent needs the scan of the whole index. See "Erasing deleted objects" in docs/erasing.md.
//
// The leader of a range audits it against the extent table once per audit period, reports dangling entries by key,
// and restores the quarantined extents that they refer to. It also aborts multipart uploads older than
// abandoned_upload_age, and applies lifecycle rules. The range stores each completed pass.
//
// # Periods of the erasure
//
// The erasure cycle is 7/8 of what remains of erasure_period after two quarantines: 24.5 days by default, less
// feed_retention if the cluster has ever had a feed. The shortest accepted period is extent_max_age + 3 x
// epoch_interval + 4 x collection_interval + 2 x quarantine_period, where the last term is at least 10 s. It is also
// at least three quarantines, and one minute. A cluster in which a store leads more than 200 ranges, with 70 ms
// between sites, needs more.
//
// The status of an erasure has up to three rows for each placement group and node. A completed request is stored
// until the next request or metadata recovery. Otherwise a restart lists locations again until they have been
// examined, which in a large cluster can take 30 times collection_interval. So does a change of a placement group,
// for its stray and moved files.
//
//   - Stray files also wait for the scrubber to trim what a drive wrote beyond the seal of an extent: about a minute,
//     or 250 ms for each extent of the group if that is longer.
//   - A removed or contradicted replica keeps its rows, and blocks the purge of its whole store. After a request, the
//     store must also reach the leaders of all ranges, and the change log must have their earlier changes.
//   - A store that was set aside needs verified quorums for all keys. Without a request, the node deletes it after 66
//     hours, with the default settings.
package gc
