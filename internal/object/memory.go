package object

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tristore/tristore/internal/flow"
)

const (
	// memoryTimeout is how long a request queues for memory before it is refused.
	memoryTimeout = 5 * time.Second
	// While requests obtain memory only after overloadDelay, new ones are refused at once.
	overloadDelay = 250 * time.Millisecond
)

// memoryBudget bounds the bytes of records in memory. A request waits for memory only while it
// holds none, so requests cannot deadlock. Further records of a request draw on a separate
// lookahead share without waiting, so large transfers cannot starve small ones.
//
// A slow client holds its reservation for a long time. Reservations above smallRecordSize
// therefore have their own share too, and slow clients with large bodies delay only each other.
type memoryBudget struct {
	small, large, lookahead *memoryShare
}

// memoryShare is a FIFO queue for memory that detects overload. A queue that advances slowly is
// overloaded. One that does not advance is stalled by a failover, which requests should outlast.
type memoryShare struct {
	*semaphore.Weighted
	isOverloaded atomic.Bool // The last reservation was granted after overloadDelay or longer.
}

func newMemoryShare(size int64) *memoryShare {
	return &memoryShare{Weighted: semaphore.NewWeighted(size)}
}

// reservation is memory taken from a memoryBudget.
type reservation struct {
	share *memoryShare
	size  int64
}

// newMemoryBudget gives half of size to small reservations, and the rest to large ones and lookahead.
func newMemoryBudget(size, largeBytes int64) *memoryBudget {
	return &memoryBudget{
		small:     newMemoryShare(max(size/2, smallRecordSize)),
		large:     newMemoryShare(largeBytes),
		lookahead: newMemoryShare(max(size/2-largeBytes, 0)),
	}
}

// reserve waits for size bytes. The caller holds no other reservation. Under overload it refuses
// only new requests, so that no work is wasted.
func (b *memoryBudget) reserve(ctx context.Context, size int, isNewRequest bool) (reservation, error) {
	share := b.small
	if size > smallRecordSize {
		if memory, ok := b.tryReserveLookahead(size); ok {
			return memory, nil
		}
		share = b.large
	}
	var delay time.Duration
	if !share.TryAcquire(int64(size)) {
		if isNewRequest && share.isOverloaded.Load() {
			return reservation{}, fmt.Errorf("%w: requests wait more than %v for buffer memory", flow.ErrMemoryExhausted, overloadDelay)
		}
		startTime := time.Now()
		ctx, cancel := context.WithTimeout(ctx, memoryTimeout)
		defer cancel()
		if err := share.Acquire(ctx, int64(size)); err != nil {
			return reservation{}, fmt.Errorf("%w: wait for %d bytes of buffer memory: %w", flow.ErrMemoryExhausted, size, err)
		}
		delay = time.Since(startTime)
	}
	share.isOverloaded.Store(delay >= overloadDelay)
	return reservation{share, int64(size)}, nil
}

// tryReserveLookahead reserves size bytes if the lookahead share has them now.
func (b *memoryBudget) tryReserveLookahead(size int) (reservation, bool) {
	return reservation{b.lookahead, int64(size)}, b.lookahead.TryAcquire(int64(size))
}

func (r reservation) release() { r.share.Release(r.size) }
