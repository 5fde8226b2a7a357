package object

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tristore/tristore/internal/extent"
)

// memoryTimeout is how long a request queues for memory before it is refused.
const memoryTimeout = 5 * time.Second

// memoryBudget bounds the bytes of records in memory. A request waits for memory only while it
// holds none, so requests cannot deadlock. Further records of a request draw on a separate
// lookahead share without waiting, so large transfers cannot starve small ones.
type memoryBudget struct {
	required  *semaphore.Weighted
	lookahead *semaphore.Weighted
}

// reservation is memory taken from a memoryBudget.
type reservation struct {
	share *semaphore.Weighted
	size  int64
}

func newMemoryBudget(size int64) *memoryBudget {
	return &memoryBudget{
		required:  semaphore.NewWeighted(max(size-size/3, extent.MaxRecordSize)),
		lookahead: semaphore.NewWeighted(size / 3),
	}
}

// reserve waits for size bytes. The caller holds no other reservation.
func (b *memoryBudget) reserve(ctx context.Context, size int) (reservation, error) {
	if !b.required.TryAcquire(int64(size)) {
		ctx, cancel := context.WithTimeout(ctx, memoryTimeout)
		defer cancel()
		if err := b.required.Acquire(ctx, int64(size)); err != nil {
			return reservation{}, fmt.Errorf("%w: wait for %d bytes of buffer memory: %w", ErrSlowDown, size, err)
		}
	}
	return reservation{b.required, int64(size)}, nil
}

// tryReserveLookahead reserves size bytes if the lookahead share has them now.
func (b *memoryBudget) tryReserveLookahead(size int) (reservation, bool) {
	return reservation{b.lookahead, int64(size)}, b.lookahead.TryAcquire(int64(size))
}

func (r reservation) release() { r.share.Release(r.size) }
