// Package backup keeps checkpoints and a change log of the index and of control in recovery extents (I16).
//
// Rows are opaque here. Every state of a key has a Position, and the positions of one key are totally ordered,
// across splits and moves. The recovered value of a key is the one with the highest position, so messages
// may be repeated, and may be read in any order. Voters that are restored from copies repeat positions, so every batch,
// idle link and manifest also has the replication.ChangeDigest of its state, which tells the histories apart.
//
// Invariants:
//  1. Only committed entries are stored, and no commit waits for this package.
//  2. A change stays in the stores of its replicas until it is in the log. After an overflow of that buffer,
//     the leader writes a checkpoint, and the recovery point does not advance until then.
//  3. A manifest is written only after all its rows were read back, and replicas in two sites agree on their digest.
//     A change is written only after they agree on its change digest.
//  4. A recovery extent is quarantined only when every key has a checkpoint that began after its seal. The
//     recovery points therefore cover the quarantine period.
//  5. A checkpoint is written only after the log has all its changes, or shows a gap for them.
//
// # What is kept
//
//   - Change log: Each store writes one stripe every 2 s for all groups that it leads, if any has changed, and
//     otherwise once a minute. A backlog of a quarter of the space below is written at once, and deletions and
//     rewrites of large rows wait for it, unless the log has not taken it for 10 s. A change is written only after
//     a replica in another site has computed the same one. Until then every replica keeps it, through restarts and
//     moves, in up to 1/32 of memory_limit per store.
//   - Checkpoints: Each group writes one per checkpoint_period or third of the erasure cycle, whichever is
//     shorter, after 256 MiB of changes, and after a gap in its log, and when replicas become or cease to be
//     contradicted, at up to 32 MiB/s per store. Each is read back, and counts only if a replica in another site
//     has the same rows.
//   - Recovery extents: They satisfy the durability rule, and are scrubbed and repaired like the others. tristore
//     admin capacity shows their size.
//   - Retention: An extent is deleted quarantine_period after every key has a newer checkpoint. A deleted key is
//     therefore gone from them after about checkpoint_period plus quarantine_period, and within erasure_period.
//
// docs/recovery.md lists what a recovery can lose. After a gap in the log, control is restored up to the gap, and
// later extents, placement groups and moves of slots are found from their shard files.
//
// The recovery point that recover prints is the earliest of all ranges: every earlier write was recovered. An idle
// range makes it up to a minute earlier than the first lost write. It includes the earlier runs that await the
// release. If one was interrupted while it restored the index, the point is that of the checkpoints, although the
// log was applied. The refusal of a survivor, or for drives that do not answer, is no interruption. tristore admin
// status shows the age of the recovery point, and health shows RECOVERY_POINT_OLD once such a case has lasted 10
// s. Quarantines then last until the recovery point has passed their start, so that it refers to no deleted
// extent. In a full cluster, the log and the checkpoints that end a gap use the reserve. Once that is exhausted
// too, quarantines do not wait, because the log needs their space. From cluster version 6, each extent that is
// deleted then leaves empty tombstone files, from which recover repeats the deletions.
//
// formats/recovery.md (docs/formats/recovery.md) describes the extents.
//
// # Without control
//
// Only control allocates extents, so from cluster version 6 every index store keeps three spare ones for its log.
// While control is unavailable, a store uses one when it begins to lead without an open extent, and another
// whenever its extent loses too many drives, as in the failure of a site. A write that fails for a while uses
// none. A leader without a writable extent hands its ranges to a voter that has one, which can delay the log by
// about 10 s. A store that has restarted during the outage has no spares.
//
// The log of a range therefore stops only when all its voters have used or lost their spares. A spare also takes
// no change from before an erasure request that it follows, or from more than 15 minutes before its allocation,
// because an erasure would miss that change. A checkpoint_period below one hour, or an erasure cycle below two,
// shortens those minutes in proportion.
//
// # Recovery extents
//
// Every replica stores the row changes that it applies, until they are archived. Once another site agrees, leaders
// write them, and periodic checkpoints, to recovery extents, whose IDs show their kind, so they can be found and
// read without control. The collector leaves them alone until the control leader has read a newer checkpoint of
// every key from the drives. See "Recovery" in docs/recovery.md.
//
// # Checkpoints after a contradiction
//
// Every group writes a checkpoint 11 s after the contradiction is found, and again after it is resolved. A
// recovery ignores the log of the discarded history.
package backup
