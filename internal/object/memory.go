package object

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/semaphore"
)

// memoryTimeout is how long a request queues for memory before it is refused.
const memoryTimeout = 5 * time.Second

// memoryBudget bounds the bytes of records in memory. A request waits for memory only while it
// holds none, so requests cannot deadlock. Further records of a request draw on a separate
// lookahead share without waiting, so large transfers cannot starve small ones.
//
// A slow client holds its reservation for a long time. Reservations above smallRecordSize
// therefore have their own share too, and slow clients with large bodies delay only each other.
type memoryBudget struct {
	small     *semaphore.Weighted
	large     *semaphore.Weighted
	lookahead *semaphore.Weighted
}

// reservation is memory taken from a memoryBudget.
type reservation struct {
	share *semaphore.Weighted
	size  int64
}

// newMemoryBudget gives half of size to small reservations, and the rest to large ones and lookahead.
func newMemoryBudget(size, largeBytes int64) *memoryBudget {
	return &memoryBudget{
		small:     semaphore.NewWeighted(max(size/2, smallRecordSize)),
		large:     semaphore.NewWeighted(largeBytes),
		lookahead: semaphore.NewWeighted(max(size/2-largeBytes, 0)),
	}
}

// reserve waits for size bytes. The caller holds no other reservation.
func (b *memoryBudget) reserve(ctx context.Context, size int) (reservation, error) {
	share := b.small
	if size > smallRecordSize {
		if memory, ok := b.tryReserveLookahead(size); ok {
			return memory, nil
		}
		share = b.large
	}
	if !share.TryAcquire(int64(size)) {
		ctx, cancel := context.WithTimeout(ctx, memoryTimeout)
		defer cancel()
		if err := share.Acquire(ctx, int64(size)); err != nil {
			return reservation{}, fmt.Errorf("%w: wait for %d bytes of buffer memory: %w", ErrSlowDown, size, err)
		}
	}
	return reservation{share, int64(size)}, nil
}

// tryReserveLookahead reserves size bytes if the lookahead share has them now.
func (b *memoryBudget) tryReserveLookahead(size int) (reservation, bool) {
	return reservation{b.lookahead, int64(size)}, b.lookahead.TryAcquire(int64(size))
}

func (r reservation) release() { r.share.Release(r.size) }
