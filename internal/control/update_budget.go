package control

import (
	"sync"
	"time"
)

const (
	// smallUpdateBytes is the size up to which a map update is always sent.
	smallUpdateBytes = 8 << 10
	// largeUpdateBytesPerSecond limits the larger ones. Nodes beyond it read from a peer, so the
	// number of sources grows exponentially and the leader's link stays free for heartbeats.
	largeUpdateBytesPerSecond = 8 << 20
)

// updateBudget limits the bytes of large map updates that the leader sends.
type updateBudget struct {
	mutex       sync.Mutex
	windowStart time.Time
	spentBytes  int
}

func (b *updateBudget) admit(byteCount int) bool {
	if byteCount <= smallUpdateBytes {
		return true
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if now := time.Now(); now.Sub(b.windowStart) >= time.Second {
		b.windowStart, b.spentBytes = now, 0
	}
	if b.spentBytes >= largeUpdateBytesPerSecond {
		return false
	}
	b.spentBytes += byteCount
	return true
}
