// Package recovery restores the index and control from the recovery extents of package backup, and copies
// deleted objects back (I16). A Client, which has the administrator's certificate, plans the work. The Service
// of each node does it, so the rows of the index never pass through the Client's machine in a recovery.
//
// Invariants:
//  1. Keys are recovered only if their group cannot have a quorum, even with every store that does not answer.
//  2. A store that restores a group replaces only an abandoned or a removed replica. Any other keeps its rows until
//     it retires in favor of the new group, and no store is deleted.
//  3. The new groups have a new incarnation, and reject every epoch that was used before.
//  4. Deletions are suspended before a recovered group serves, and until an operator releases them.
//
// docs/recovery.md describes both commands, their messages and their results.
//
// # Undelete
//
// The command reads the retained log of the index, and checkpoints only for keys that were also written since
// --time. Until their quarantine ends, the extents of deleted objects move with a drain, are rebuilt after other
// extents, and are covered by scrub. The periodic scrub covers them after 7/8 of scrub_period.
//
// # Repeating a recovery
//
// The command returns when the cluster serves again, the index is audited and the new groups have checkpoints. A
// repeated command skips the ranges that are audited. Until that audit ends, DeleteBucket gets SlowDown.
//
// # What a recovery does
//
//   - It restores only the groups that cannot have a quorum. If two surviving replicas have the same rows, it adds
//     the entries that they have applied.
//   - It deletes no store. An old replica stops when it learns of the recovery, and drops its rows once the new
//     group holds them, so a site that was down can simply be started.
//   - It moves the rows of objects that were repacked or compacted after the recovery point to their copies, if it
//     finds enough evidence (journal/bug-recovery-matched-a-seed-by-chance.md) for all their records.
//   - It removes a version or an upload whose data a full cluster has freed, if two sites have tombstones of its
//     extents and every later extent can be searched for a copy.
//   - Ranges and control get the same versioning state and lifecycle rules: those of control, unless only the
//     ranges know that a bucket is versioned.
//   - A recovery of control checks the log and the root key, and then fences the data drives, so PUTs fail until
//     it has finished. If it is interrupted and the old voters return, health shows RECOVERY_UNFINISHED, and
//     recover --confirm only reopens the placement groups.
//
// If the lost drives are mounted again, their index replicas serve nothing, and their control group refuses every
// request.
//
// # Two histories
//
// Every change carries a digest of all earlier changes of its range, so the rows of a key come from one history,
// whatever the terms, splits, moves and clocks.
//
// If a checkpoint of the discarded history has a higher position than a later one, which is quarantine_period old,
// control requests checkpoints that replace that history. Until then it retains the recovery extents, which also
// delays an erasure.
//
// A gap hides the digests. recover crosses one, with a warning, only if the log shows no second history beside it;
// a fork inside that gap then goes unnoticed. Otherwise it lists the state before the gap as a history, and the
// later one can be selected only if it has its own checkpoint.
//
// Checkpoints that were written below cluster version 6 have no digests, and the upgrade requests new ones. From
// the old ones, both commands infer the history that was served last from terms and times, and refuse --history.
// If the log does not show it, each row gets its change with the highest position, and they warn.
//
// # Reports
//
// Undelete reports a gap for changes that are not archived after 14 s, an undecodable stripe of the log, a step of
// the cluster time back to before the requested time, and a time before the oldest retained log. If a deleted key was
// written after that time, an earlier gap is reported too, because it can hide the object that the key had.
//
// The sizes in the list of unindexed uploads include the 16 bytes per 16 KiB that encryption adds. An empty object or
// part has no records and zero bytes, and a recent empty part is listed even if it was recovered.
//
// The selection of a history applies to both control and the index. There is nothing to select after the checkpoints
// that follow a contradiction, for a range that did not change between the copies and the restore, and for undelete,
// which follows the running leaders.
package recovery
