package drive

import (
	"hash/maphash"
	"sync/atomic"
)

// readHistoryLength covers some minutes of a busy node's reads.
const readHistoryLength = 1 << 16

var readHistorySeed = maphash.MakeSeed()

// readHistory admits a block range to the page cache at its second read. Most ranges are read once, and
// filling the cache with them costs more processor time than the read. A collision affects only speed.
type readHistory [readHistoryLength]atomic.Uint32

// recordRead reports whether the range that starts at firstBlock was read recently.
func (h *readHistory) recordRead(key fileKey, firstBlock uint32) (isRepeated bool) {
	hash := maphash.Comparable(readHistorySeed, [3]uint64{key.extentID, uint64(key.slot), uint64(firstBlock)})
	tag := uint32(hash>>32) | 1
	return h[hash%readHistoryLength].Swap(tag) == tag
}
