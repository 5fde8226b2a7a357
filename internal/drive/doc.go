// Package drive stores shard files on the drives of a storage node and serves them over RPC.
// docs/formats/shard-file.md describes the disk format.
//
// Invariants:
//  1. A write is acknowledged only after its blocks, its file and its directory entry are synced.
//  2. A block is returned as valid only if its trailer matches its extent, slot and block index.
//  3. When a fence is acknowledged, it is durable, every append admitted before it has finished, and
//     no later append of the fenced extent or of an older group generation succeeds. Deleting a shard
//     file does not remove its fence. The group fence of a closed drive is durable in the cluster map.
//  4. A request names the drive by its random ID. An emptied drive has a new ID, so a drive never
//     reports a shard as absent on behalf of its predecessor.
//  5. A failed write or sync fails the drive and is never retried. Lack of space does not fail the
//     drive. Neither ends the process.
//  6. Client appends stop at a reserve of free space that remains for repair, rewrites, recovery extents and fences.
package drive
