package flow

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// ConnectionBufferBytes is what a request may hold without a reservation. The connection limit bounds the sum.
	ConnectionBufferBytes = 16 << 10
	// MaxSmallReservation separates two queues, so that large records do not delay small ones. It holds an encrypted MiB.
	MaxSmallReservation = 1<<20 + 16<<10

	// memoryTimeout is how long a new request queues for memory before it is refused.
	memoryTimeout = 5 * time.Second
	// While requests obtain memory only after maxMemoryDelay, new ones are refused at once.
	maxMemoryDelay = 250 * time.Millisecond
)

// MemorySizes holds the bytes of each pool of a Memory.
type MemorySizes struct {
	// Requests queue for Small and Large. They hold them while the cluster works, and for at most
	// slowClientDelay while they wait for a client.
	Small, Large int64
	// Lookahead holds the further records of a request. Nobody queues for it.
	Lookahead int64
	// Slow holds the bytes that wait for slow clients. Nobody queues for it.
	Slow int64
}

// Memory bounds the bytes that requests hold. A request queues only while it holds nothing of a pool
// that has a queue, so requests cannot deadlock. It is safe for concurrent use.
type Memory struct {
	small, large, lookahead, slow *MemoryPool
	// largeQuota limits large transfers to half of small.
	largeQuota        *MemoryPool
	slowBytes         int64
	slowTransferCount atomic.Int64
}

// NewMemory returns a Memory without reservations.
func NewMemory(sizes MemorySizes) *Memory {
	return &Memory{
		small:      NewMemoryPool(max(sizes.Small, MaxSmallReservation)),
		large:      NewMemoryPool(sizes.Large),
		lookahead:  NewMemoryPool(max(sizes.Lookahead, 0)),
		slow:       NewMemoryPool(sizes.Slow),
		largeQuota: NewMemoryPool(max(sizes.Small/2, MaxSmallReservation)),
		slowBytes:  sizes.Slow,
	}
}

// Reserve is MemoryPool.Reserve on the pool for size.
func (m *Memory) Reserve(ctx context.Context, size int, isNewRequest bool) (*Reservation, error) {
	if size <= MaxSmallReservation && !IsLargeTransfer(ctx) {
		return m.small.Reserve(ctx, size, isNewRequest)
	}
	if size > MaxSmallReservation {
		if reservation := m.lookahead.TryReserve(size); reservation != nil {
			return reservation, nil
		}
		return m.large.Reserve(ctx, size, isNewRequest)
	}
	quota, err := m.largeQuota.Reserve(ctx, size, isNewRequest)
	if err != nil {
		return nil, err
	}
	reservation, err := m.small.Reserve(ctx, size, isNewRequest)
	return attachQuota(reservation, quota), err
}

// TryReserve returns size bytes of the small or the lookahead pool, or nil.
func (m *Memory) TryReserve(ctx context.Context, size int) *Reservation {
	var reservation *Reservation
	switch {
	case size > MaxSmallReservation:
	case !IsLargeTransfer(ctx):
		reservation = m.small.TryReserve(size)
	default:
		if quota := m.largeQuota.TryReserve(size); quota != nil {
			reservation = attachQuota(m.small.TryReserve(size), quota)
		}
	}
	if reservation != nil {
		return reservation
	}
	return m.lookahead.TryReserve(size)
}

// attachQuota returns reservation, which then owns quota. If reservation is nil, it releases quota.
func attachQuota(reservation, quota *Reservation) *Reservation {
	if reservation == nil {
		quota.Release()
		return nil
	}
	reservation.quota = quota
	return reservation
}

// TryReserveLookahead returns size bytes of the lookahead pool, or nil.
func (m *Memory) TryReserveLookahead(size int) *Reservation { return m.lookahead.TryReserve(size) }

// SlowShare returns the bytes that one transfer may hold while it waits for a slow client.
func (m *Memory) SlowShare() int { return int(m.slowBytes / max(m.slowTransferCount.Load(), 1)) }

// MemoryPool is a number of bytes with a FIFO queue. A queue that advances slowly is overloaded. One
// that does not advance is stalled by a failover, which requests should outlast.
type MemoryPool struct {
	bytes        *semaphore.Weighted
	isOverloaded atomic.Bool // The last reservation was granted after maxMemoryDelay or longer.
}

// NewMemoryPool returns a pool of size bytes.
func NewMemoryPool(size int64) *MemoryPool { return &MemoryPool{bytes: semaphore.NewWeighted(size)} }

// TryReserve returns nil unless size bytes are free and no request is queued.
func (p *MemoryPool) TryReserve(size int) *Reservation {
	if !p.bytes.TryAcquire(int64(size)) {
		return nil
	}
	return p.newReservation(size)
}

// Reserve waits for size bytes. It refuses only new requests, so that no transfer is aborted.
func (p *MemoryPool) Reserve(ctx context.Context, size int, isNewRequest bool) (*Reservation, error) {
	if reservation := p.TryReserve(size); reservation != nil {
		p.isOverloaded.Store(false)
		return reservation, nil
	}
	if isNewRequest {
		if p.isOverloaded.Load() {
			return nil, fmt.Errorf("%w: requests wait more than %v for buffer memory", ErrMemoryExhausted, maxMemoryDelay)
		}
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, memoryTimeout)
		defer cancel()
	}
	startTime := time.Now()
	if err := p.bytes.Acquire(ctx, int64(size)); err != nil {
		return nil, fmt.Errorf("%w: wait for %d bytes of buffer memory: %w", ErrMemoryExhausted, size, err)
	}
	p.isOverloaded.Store(time.Since(startTime) >= maxMemoryDelay)
	return p.newReservation(size), nil
}

func (p *MemoryPool) newReservation(size int) *Reservation {
	reservation := &Reservation{size: size}
	reservation.pool.Store(p)
	return reservation
}

// Reservation is memory taken from a pool.
type Reservation struct {
	pool  atomic.Pointer[MemoryPool] // Nil after Release.
	size  int
	quota *Reservation // Of Memory.largeQuota, or nil.
}

// Release returns the memory. It is idempotent and safe for concurrent use, and ignores a nil Reservation.
func (r *Reservation) Release() {
	if r == nil {
		return
	}
	if pool := r.pool.Swap(nil); pool != nil {
		pool.bytes.Release(int64(r.size))
		r.quota.Release()
	}
}

// tryMove charges an unreleased reservation to target.
func (r *Reservation) tryMove(target *MemoryPool) bool {
	if r.pool.Load() == target {
		return true
	}
	if !target.bytes.TryAcquire(int64(r.size)) {
		return false
	}
	r.pool.Swap(target).bytes.Release(int64(r.size))
	r.quota.Release()
	return true
}
