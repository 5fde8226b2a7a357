// Package seal records the final length of extents, and finds it for those whose writer has died.
//
// # Sealing
//
// Sealing records an extent's final length in control. Scrubbing and garbage collection need that length. The
// writer seals its extent at 1 GiB, after 10 minutes, or after a failed write.
//
// If the writer has crashed or is cut off, a storage node seals the extent. It must keep every stripe that the
// writer may have acknowledged, and can learn that only from the drives:
//
//  1. It fences the extent on so many drives that no further stripe can satisfy the durability rule, even if the
//     writer still runs.
//  2. It asks the drives which blocks they hold. Only the answer "absent" from a fenced drive shows that a slot
//     never synced a block. Every other slot, including an unreachable, replaced or corrupt one, is a possible
//     holder.
//  3. It ends the extent before the first stripe that is proved unacknowledged. Writers acknowledge in order, so
//     no later one was acknowledged.
//
// The first row that matches a block decides:
//
// Evidence, and the block's stripe:
//   - The drives that hold the block can decode it. Is kept.
//   - The possible holders could not decode it. Is unacknowledged.
//   - Unreachable drives, former ones included, could make it decodable. Waits for those drives.
//   - The possible holders do not satisfy the durability rule, even with one more slot for a drive that was rolled
//     back. Is unacknowledged.
//   - None of these: Is lost, and is kept because later stripes may have been acknowledged.
//
// If no answering drive has a stripe's header, the seal also waits for failed drives that were not replaced, and
// for former drives that have the stripe or are unreachable. If there are none, the stripe is lost, and the seal
// continues at the next header. If no header is left at all, and lost drives may have held an acknowledged stripe,
// the extent is sealed empty and marked unrecoverable: the collector searches the index for its objects, or new
// checkpoints replace it.
//
// One site can decode a two-site stripe, and with 6+6 two drives can. A failed writer's empty and two-site extents
// therefore wait until such drives return or are removed. Meanwhile the extent stays open, with a provisional seal
// of the stripes that are known:
//
//   - Repair, scrubbing, moves, health and the guards: Treat those stripes as sealed.
//   - Trimming, collection and repacking: Wait for the final seal.
//   - A slot that is replaced, moved or damaged: Stays a possible holder after its rebuild. Its former drive keeps
//     the file, so a drain of it waits.
//   - Retries: Survey only the later blocks, once a minute and after a change of the group's drives or nodes. The
//     final seal surveys all.
package seal
