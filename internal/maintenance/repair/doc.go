// Package repair restores the redundancy of extents: it seals abandoned ones, completes missing shards,
// copies slots that move, and deletes the files that a move or replacement leaves behind.
//
// A group's maintainer orders its extents by margin and asks the node of each destination drive to
// rebuild one shard file. That node reads the other two shards of the slot's triple. A long shard is relayed: one of
// those two nodes reads the other and sends the result, which halves the bytes that the destination and its site receive.
// If the triple lacks a shard, or the link from one site is congested, the destination obtains one partial sum from its own
// site and one from another, in place of k shards. The same source reads then yield the extent's other missing shards in
// that node's site or, in an outage, in both. All progress is in shard files and extent rows.
//
// Invariants:
//  1. A unit is written only if it matches the checksum that its writer stored in the unit header.
//  2. A missing bit is cleared, or a copy recorded, only after every unit of the file was verified and
//     synced or is in the prefix that the drive acknowledged to the writer, and only if the group still has the generation and the drive that the rebuild used.
//  3. A stale file is deleted only after a quarantine, while control replicas in two sites and the
//     current drive show that its slot is complete there, and only at a generation at
//     which its drive does not hold the slot. A rebuild first fences its destination at the current
//     generation, so a delayed deletion cannot remove a file that has become current again.
//     Only a blocked rebuild shortens that quarantine; reclaimSpace states its conditions.
//  4. A slot that lacks only lost stripes is recorded as salvaged, which ends its rebuild. It stays missing, and no read
//     consults that record. A stripe that unreachable drives could complete is not lost. Each scrub, the return of one of
//     the group's drives, and blocks from a former drive remove the records, so that the lost stripes are retried.
//  5. Every step is idempotent, so any number of nodes may believe that they are the maintainer.
//
// # Rebuilding a slot
//
// Repair replaces one slot of one group and never changes the index. Control first fences the group's writers, on
// enough drives to allow for the rollback of one. If too few are online for that, as with a site and two more
// machines of a 6+6 group down, their nodes confirm that their maps enforce the fence too. A group is also fenced
// once each of its drives is fenced or removed. Until the slot is rebuilt, the group lists its former drive, and
// reads and repair use that drive for a stripe that the others cannot decode. If a full drive has no space for the
// missing shards of a slot, the slot moves to another drive. A rebuild reads the two other shards of its triple.
// If one is missing, or the link from its site is congested, it reads k shards, and each site sends their sum.
// Drives and links serve the lowest margin first, and scrubbing, moves and repacking yield to rebuilds.
//
// A stripe is lost if it stays undecodable even with every unreachable drive of the group, and every former drive
// that has not failed. A slot that lacks only lost stripes is salvaged: it still counts as missing for health and
// the guards, but its rebuild has ended, and a move or a drain completes with the blocks that it has. Reads ignore
// that record. Repair verifies the slot and retries its lost stripes after each scrub, when its file shrinks, when
// a drive of the group returns, and when a former drive supplies blocks.
package repair
