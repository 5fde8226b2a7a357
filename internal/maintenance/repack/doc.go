// Package repack moves records into full extents with large stripes and the widest code. It is the only
// mechanism that moves records: it also compacts sparse extents, and re-encodes those of a site outage.
// Package gc tells it which records are referenced, and reclaims the extents that it has emptied.
//
// Invariants:
//  1. The index changes only after the output is sealed, complete on every slot, and read back from
//     the drives, with the bytes matching the checksums that the inputs stored.
//  2. A row changes only by a compare-and-swap of its locators, under the output's epoch (I4).
//  3. Nothing here deletes or quarantines. After any failure, each record is referenced in its input or
//     in its output, and the other copy is ordinary garbage (I5).
//  4. ChooseReason gives an output without garbage no reason but MERGE or NONE, except with higher Limits than
//     those that wrote it, and a merge grows each of its inputs by half or more. The output of an outage has the
//     reason REENCODE, which waits for the absent site. Repacking therefore ends, with
//     probability 1 if the nodes that assess and write have different Limits.
//  5. An output survives every loss that its inputs survive (cluster.Outage.ChooseOutputGeometry).
//
// # Procedure
//
// At low load a stripe holds one photo, which is padded and lies on up to 18 drives. The repacker moves such
// records into extents of about 1 GiB with units of 390 KB or more, where most photos lie on one drive. It uses
// wide groups, to which gateways never write, if the topology supports them:
//
//   - Reason: compact. The extent: has compaction_garbage_percent of garbage. Due: at once. Space that it may use:
//     the reserve.
//   - Reason: re-encode. The extent: lacks a site, or has wrong parity. Due: at once. Space that it may use: that
//     of clients.
//   - Reason: pack. The extent: would take 3% less space, or far fewer reads. Due: at repack_age. Space that it
//     may use: all but 7% of each drive, or all but 128 GiB.
//   - Reason: merge. The extent: is under half of extent_max_bytes, and would grow by half. Due: at repack_age.
//     Space that it may use: the same.
//   - Reason: erase. The extent: has garbage outside its name table, and is due for erasure. Due: at once. Space
//     that it may use: the same.
//
// "At once" means once no gateway holds an extent of the same or an older epoch. That can take extent_max_age and
// a few epochs: about 12 minutes by default.
//
// The control leader leases batches of due extents to any idle storage node. Each reason gets a share by the rate
// that its deadline needs: rebuild_deadline for re-encoding, and otherwise 7 days or the rest of erasure_period. A
// partly filled output is written only if it is due at once, or if an input is twice repack_age old.
//
//  1. It plans the output from the inputs' referenced records, and merges those that are consecutive in an object.
//  2. It reads each input once and sequentially, orders each stripe by key, and writes every slot.
//  3. It seals the output and reads every block back from the drives. The records must match the checksums of
//     their inputs, and the parity must match the data. Control replicas in two sites must agree that no slot is
//     missing.
//  4. It records the output in the rows of its inputs, and replaces the locators by compare-and-swap under the
//     output's epoch, at most 1,000 per second.
//  5. The collector proves the inputs unreferenced and quarantines them. After a failure, it reclaims the output
//     instead.
//
// Repacking has the lowest I/O class: about a tenth of a busy drive's time, and all of an idle one's. It also
// yields to clients on the links, down to the rate of those deadlines. It writes only to groups whose drives are
// all online and not rebuilding, and pauses while deletions are suspended. In a site outage it only compacts and
// erases the extents that lack that site, in their own code, because every other output would survive fewer losses
// than its input.
package repack
