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
// # Undelete
//
// --time is a duration before now or an RFC 3339 time, within quarantine_period. If that period is about to end,
// raise it first. Deletions have the cluster time, which can differ from your clock, so choose a time at least a
// second before the first one. If the bucket was deleted too, create it again first, for the same owner. --to
// BUCKET restores into another bucket of that owner. The command reads the retained log of the index, and
// checkpoints only for keys that were also written since --time. Run it near the cluster.
//
// Each key that was deleted since --time gets a copy of the object that it had at that time, with the same ETag
// and metadata and a new modification time. A key that had none gets the object that its last deletion removed. An
// overwrite without a deletion is not undone, and aborted uploads do not return.
//
// A gap can be changes that are not archived after 14 s, an undecodable stripe of the log, a step of the cluster
// time back to before --time, or a --time before the oldest retained log. If a deleted key was written after
// --time, a gap before that time is reported too, because it can hide the object that the key had. Until their
// quarantine ends, the extents of deleted objects move with a drain, are rebuilt after other extents, and are
// covered by scrub. The periodic scrub covers them after 7/8 of scrub_period.
//
// In a versioned bucket, first correct any lifecycle rule that would expire the restored versions again. If you
// created the bucket again, enable versioning.
//
// What was deleted, and what returns:
//   - A key, by adding a delete marker: A copy of the object that it had at --time, as a new version. While
//     versioning is suspended, a key with a noncurrent null version fails, because the copy would replace that
//     version: enable versioning first. A key that another marker already hid at --time can stay hidden.
//   - A version, by its ID or by a rule: The version at its position, with its ID and time. If that is above the
//     key's current object, it needs --overwrite. A null version does not return beside another one.
//   - A delete marker from before --time: The marker, if an older version returns too and it hides no current
//     object.
//
// # Repeating a recovery
//
// The command returns when the cluster serves again, the index is audited and the new groups have checkpoints, and
// can be repeated after an interruption. A repeated command skips the ranges that are audited. Until that audit
// ends, DeleteBucket gets SlowDown and health shows RECOVERY_UNFINISHED.
//
// # The list of unindexed uploads
//
// unindexed-TIME.json lists the key and the records of each recent upload that has no index entry: the lost ones,
// and those that were overwritten or deleted. Their data keys were in the lost entries, so upload the lost ones
// again. Sizes include the 16 bytes per 16 KiB that encryption adds. An entry with upload_id is an incomplete
// multipart upload with parts, which is in progress, was abandoned, or has lost its completion. Complete the last
// kind before abandoned_upload_age aborts it. An empty object or part has no records and zero bytes; a recent
// empty part is listed even if it was recovered.
//
// # What a recovery does
//
// Never mount the lost drives again. Their index replicas serve nothing, and their control group refuses every
// request, so the cluster stops until the new ones are mounted.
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
// Access keys are stored under the master key or, until one is active, under the secret in root-key.json. Keep
// that file the same on all control nodes. They follow a change within seconds, and until then a recovery needs
// the previous file.
//
// A revocation, a change of scopes or the removal of a node takes effect at once, and succeeds only when the data
// drives have it. After about 10 s it fails with HTTP status 504, because a recovery would undo it until
// RECOVERY_POINT_OLD ends. Repeat it then.
//
// # Two histories
//
// Voters that were restored from copies and have served leave two histories in the log. Both can have acknowledged
// writes, so recover lists them and restores neither:
//
//	the index log has several histories, as after a restore from copies; repeat the command with one of these flags:
//	  --history 2027-01-08T13:00:02.117Z  served until 2027-01-08T13:00:02Z in 4 key spans, last write at 2027-01-08T13:00:01Z
//	  --history latest                    served until 2027-01-08T13:20:41Z in 4 key spans, last write at 2027-01-08T13:20:40Z
//
// Select latest if the restore was intended: that is what clients saw last. Select the earlier one if the copies
// were started by mistake. The choice is final, and the writes that only the other history has are lost. If
// control and the index both have two histories, the flag applies to both. If a history was served at a time after
// your machine's clock, the list has no latest: that history is the later one if the clock is behind, and the
// earlier one if admin time reset has followed it.
//
// Every change carries a digest of all earlier changes of its range, so the rows of a key come from one history,
// whatever the terms, splits, moves and clocks. There is no choice to make in these cases:
//
// Case, and what happens:
//   - A replica was contradicted, and the checkpoints after that are written. They replace the other history.
//   - A checkpoint of the discarded history has a higher position than a later one, which is quarantine_period
//     old. Control then requests such checkpoints. Until then it retains the recovery extents, which also delays
//     an erasure.
//   - A range did not change between the copies and the restore. It has one history, and keeps its later writes
//     whichever you select.
//   - You run undelete. It follows the history of the running leaders.
//
// A gap hides the digests. recover crosses one, with a warning, only if the log shows no second history beside it;
// a fork inside that gap then goes unnoticed. Otherwise it lists the state before the gap as a history, and the
// later one can be selected only if it has its own checkpoint.
//
// Checkpoints that were written below cluster version 6 have no digests, and the upgrade requests new ones. From
// the old ones, both commands infer the history that was served last from terms and times, and refuse --history.
// If the log does not show it, each row gets its change with the highest position, and they warn.
package recovery
