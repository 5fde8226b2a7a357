package reader

import (
	"container/list"
	"sync"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

const (
	maxCachedRecordSize = 1<<20 + 16<<10 // An encrypted object of 1 MiB fits.
	cacheEntryOverhead  = 256
	// missHistoryLength is about the number of photos that the default cache holds.
	missHistoryLength = 512
)

// CachePolicy says whether a read of a whole record adds it to the cache.
type CachePolicy int

const (
	// CacheNever is for the records of a large object, which would evict many small ones.
	CacheNever CachePolicy = iota
	// CacheIfRepeated adds the record if that evicts nothing, or if it was missed recently too.
	CacheIfRepeated
	// CacheAlways is for a caller that expects another read.
	CacheAlways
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
	// missedSeeds has the checksum seeds, which are random, of recent misses. A collision only admits a record early.
	missedSeeds [missHistoryLength]uint32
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

// admit notes a miss, and reports whether to add the record.
func (c *recordCache) admit(locator *clusterpb.Locator, policy CachePolicy) bool {
	cost := int64(locator.Length) + cacheEntryOverhead
	if policy == CacheNever || locator.Length > maxCachedRecordSize || cost > c.capacityBytes {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	missedSeed := &c.missedSeeds[locator.ChecksumSeed%missHistoryLength]
	isRepeated := *missedSeed == locator.ChecksumSeed
	*missedSeed = locator.ChecksumSeed
	// A buffer may be a quarter larger than its record.
	return policy == CacheAlways || isRepeated || c.usedBytes+cost+cost/4 <= c.capacityBytes
}

// add takes its own reference to data, the bytes of an admitted record.
func (c *recordCache) add(locator *clusterpb.Locator, data *buffer.Buffer) {
	key, cost := newCacheKey(locator), computeCacheCost(data)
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
