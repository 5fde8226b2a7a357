package logstore

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// unfilteredLookupBytes is what a lookup reads without a filter: an index block and a data block.
	unfilteredLookupBytes = 8 << 10
	filterSuspension      = time.Minute
)

// filterBudget decides whether lookups use the bloom filters of the lowest level. A filter in the
// block cache saves a read, but one that is not is read whole, which is thirty times as many bytes.
// See journal/large-index.md.
type filterBudget struct {
	cacheBytes int64

	mutex sync.Mutex
	// excessBytes were read beyond unfilteredLookupBytes per lookup. Filters that fit in the cache are
	// read once, so they keep it below cacheBytes.
	excessBytes   int64
	suspensionEnd time.Time
}

func (b *filterBudget) isAvailable() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return !time.Now().Before(b.suspensionEnd)
}

// charge accounts for the lookups of one iterator.
func (b *filterBudget) charge(statistics pebble.IteratorStats) {
	readBytes := int64(statistics.InternalStats.BlockBytes - statistics.InternalStats.BlockBytesInCache)
	lookupCount := int64(statistics.ForwardSeekCount[pebble.InterfaceCall])
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.excessBytes = max(0, b.excessBytes+readBytes-lookupCount*unfilteredLookupBytes); b.excessBytes > b.cacheBytes {
		b.excessBytes, b.suspensionEnd = 0, time.Now().Add(filterSuspension)
	}
}
