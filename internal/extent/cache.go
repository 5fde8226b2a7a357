package extent

import (
	"container/list"
	"sync"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

const (
	// maxCachedRecordSize keeps the download of one large object from evicting many small ones.
	maxCachedRecordSize = 1 << 20
	cacheEntryOverhead  = 256
)

// cacheKey identifies immutable bytes: extent IDs are never reused, so no entry needs invalidation.
type cacheKey struct {
	extentID                          uint64
	stripeBlock, offset, length, seed uint32
}

type cacheEntry struct {
	key  cacheKey
	data *buffer.Buffer
}

// recordCache holds whole verified records and evicts the least recently used.
type recordCache struct {
	capacityBytes int64

	mutex     sync.Mutex
	entries   map[cacheKey]*list.Element
	recency   list.List // Of cacheEntry, most recent first.
	usedBytes int64
}

func newRecordCache(capacityBytes int64) *recordCache {
	return &recordCache{capacityBytes: capacityBytes, entries: map[cacheKey]*list.Element{}}
}

func newCacheKey(locator *clusterpb.Locator) cacheKey {
	return cacheKey{locator.ExtentId, locator.StripeBlock, locator.Offset, locator.Length, locator.ChecksumSeed}
}

func computeCacheCost(data *buffer.Buffer) int64 { return int64(cap(data.Bytes)) + cacheEntryOverhead }

// get returns a new reference to the record's bytes, or nil.
func (c *recordCache) get(locator *clusterpb.Locator) *buffer.Buffer {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	element := c.entries[newCacheKey(locator)]
	if element == nil {
		return nil
	}
	c.recency.MoveToFront(element)
	return element.Value.(cacheEntry).data.Retain()
}

// add takes its own reference to data if it keeps the record.
func (c *recordCache) add(locator *clusterpb.Locator, data *buffer.Buffer) {
	key, cost := newCacheKey(locator), computeCacheCost(data)
	if len(data.Bytes) > maxCachedRecordSize || cost > c.capacityBytes {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.entries[key] != nil {
		return
	}
	c.entries[key] = c.recency.PushFront(cacheEntry{key, data.Retain()})
	for c.usedBytes += cost; c.usedBytes > c.capacityBytes; {
		evicted := c.recency.Remove(c.recency.Back()).(cacheEntry)
		delete(c.entries, evicted.key)
		c.usedBytes -= computeCacheCost(evicted.data)
		evicted.data.Release()
	}
}
