package feed

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
	"unsafe"

	"github.com/tristore/tristore/internal/feed/feedpb"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/timing"
)

const (
	// The cache lets the consumers of one gateway share reads. It is no store: entries leave it after cacheTTL.
	cacheTTL      = 5 * time.Second
	maxCacheBytes = 64 << 20
	// A load polls for an absent segment for pollDuration, at intervals that rise from minPollInterval.
	pollDuration                     = 3 * time.Second
	minPollInterval, maxPollInterval = 50 * time.Millisecond, 200 * time.Millisecond
	// A segment older than prefetchAge shows that its reader is behind.
	prefetchAge      = 2 * time.Second
	maxPrefetchCount = 64
)

var errSegmentAbsent = errors.New("segment does not exist yet")

type segmentKey struct {
	feed   feedKey
	number uint64
}

type decodedSegment struct {
	events              []Event
	timeMs, watermarkMs int64
	byteCount           int
}

// segmentLoad is a read of one segment that all its readers share.
type segmentLoad struct {
	isAbsent chan struct{} // Closed once the segment was found to be not yet written.
	done     chan struct{}
	segment  *decodedSegment
	err      error
}

type cacheEntry struct {
	key       segmentKey
	segment   *decodedSegment
	addedTime time.Time
}

type segmentCache struct {
	mutex     sync.Mutex
	loads     map[segmentKey]*segmentLoad
	segments  map[segmentKey]*decodedSegment
	entries   []cacheEntry // The oldest first.
	byteCount int
}

func (c *segmentCache) find(key segmentKey) *decodedSegment {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.evictLocked()
	return c.segments[key]
}

func (c *segmentCache) evictLocked() {
	for len(c.entries) > 0 && (c.byteCount > maxCacheBytes && len(c.entries) > 1 || time.Since(c.entries[0].addedTime) > cacheTTL) {
		delete(c.segments, c.entries[0].key)
		c.byteCount -= c.entries[0].segment.byteCount
		c.entries[0], c.entries = cacheEntry{}, c.entries[1:]
	}
}

func (c *segmentCache) add(key segmentKey, segment *decodedSegment) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.segments[key] == nil {
		c.segments[key], c.entries = segment, append(c.entries, cacheEntry{key, segment, time.Now()})
		c.byteCount += segment.byteCount
	}
	c.evictLocked()
}

// startLoad returns the load of key that is in progress, or a new one, which is done at once for a cached segment.
func (s *Service) startLoad(key segmentKey) *segmentLoad {
	c := &s.cache
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if load := c.loads[key]; load != nil {
		return load
	}
	c.evictLocked()
	load := &segmentLoad{isAbsent: make(chan struct{}), done: make(chan struct{}), segment: c.segments[key]}
	if load.segment != nil {
		close(load.done)
		return load
	}
	if c.loads == nil {
		c.loads, c.segments = map[segmentKey]*segmentLoad{}, map[segmentKey]*decodedSegment{}
	}
	c.loads[key] = load
	s.workers.Go(func(ctx context.Context) {
		load.segment, load.err = s.loadSegment(ctx, key, load.isAbsent)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(c.loads, key)
		close(load.done)
	})
	return load
}

// loadSegment polls for the segment of key, and adds it to the cache, with some of the following ones if it is old.
func (s *Service) loadSegment(ctx context.Context, key segmentKey, isAbsent chan<- struct{}) (*decodedSegment, error) {
	ctx, cancel := context.WithTimeout(ctx, 3*callTimeout)
	defer cancel()
	// Each attempt costs a read of the index, so the first waits until the segment can be expected.
	previous := s.cache.find(segmentKey{key.feed, key.number - 1})
	if now, err := s.config.WaitForTime(ctx); err == nil && previous != nil {
		timing.Sleep(ctx, min(time.UnixMilli(previous.timeMs).Add(hintInterval+minPollInterval).Sub(now), hintInterval))
	}
	store, startTime := s.openStore(key.feed), time.Now()
	stored, err := store.readSegment(ctx, key.number)
	if errors.Is(err, object.ErrNoSuchKey) {
		if previous == nil { // Otherwise a later load notices an expiry, once previous has left the cache.
			if err := store.checkRetained(ctx, key.number); err != nil {
				return nil, err
			}
		}
		close(isAbsent)
	}
	for errors.Is(err, object.ErrNoSuchKey) {
		elapsed := time.Since(startTime)
		if elapsed > pollDuration {
			return nil, errSegmentAbsent
		}
		if !timing.Sleep(ctx, min(max(elapsed/8, minPollInterval), maxPollInterval)) {
			return nil, ctx.Err()
		}
		stored, err = store.readSegment(ctx, key.number)
	}
	if err != nil {
		return nil, errors.Join(store.checkRetained(ctx, key.number), err)
	}
	segment, err := decodeSegment(stored)
	if err != nil {
		return nil, err
	}
	var following []*decodedSegment
	if now, err := s.config.WaitForTime(ctx); err == nil && now.Sub(time.UnixMilli(segment.timeMs)) > prefetchAge {
		following = prefetchSegments(ctx, store, key.number+1, min(maxCacheBytes/4/segment.byteCount, maxPrefetchCount))
	}
	if err := store.checkRetained(ctx, key.number); err != nil {
		return nil, err
	}
	s.cache.add(key, segment)
	for _, next := range following {
		if key.number++; next != nil {
			s.cache.add(key, next)
		}
	}
	return segment, nil
}

// prefetchSegments reads up to count segments from firstNumber on. It returns nil for each one that fails.
func prefetchSegments(ctx context.Context, store segmentStore, firstNumber uint64, count int) []*decodedSegment {
	page, _ := store.bucket.List(ctx, store.segmentPrefix, store.formatSegmentKey(firstNumber+uint64(count)), count)
	sizes := map[string]int64{}
	for _, entry := range page.Entries {
		sizes[entry.Key] = entry.Size
	}
	const maxStoredBytes = maxCacheBytes / 32 // A decoded event takes about six times its stored size.
	segments, byteCount := make([]*decodedSegment, count), int64(0)
	var reads sync.WaitGroup
	for i := range segments {
		number := firstNumber + uint64(i)
		size, exists := sizes[store.formatSegmentKey(number)]
		if byteCount += size; !exists || byteCount > maxStoredBytes {
			break
		}
		reads.Go(func() {
			if stored, err := store.readSegment(ctx, number); err == nil {
				segments[i], _ = decodeSegment(stored)
			}
		})
	}
	reads.Wait()
	return segments
}

func decodeSegment(stored *feedpb.Segment) (*decodedSegment, error) {
	segment := &decodedSegment{timeMs: stored.TimeMs, watermarkMs: stored.WatermarkMs, byteCount: int(unsafe.Sizeof(decodedSegment{}))}
	for _, row := range stored.Rows {
		var list indexpb.FeedEventList
		if err := list.UnmarshalVT(row.Events); err != nil {
			return nil, fmt.Errorf("decode the events of sequence %d: %w", row.Sequence, err)
		}
		for i, event := range list.Events {
			segment.events = append(segment.events, decodeEvent(event, row.Sequence-uint64(len(list.Events)-1-i), stored.TimeMs))
		}
		segment.byteCount += len(row.Events) + len(list.Events)*int(unsafe.Sizeof(Event{}))
	}
	return segment, nil
}
