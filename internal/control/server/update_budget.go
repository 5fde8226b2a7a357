package server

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

// updateAdmission decides which map updates the leader sends itself. A node cannot use a new extent
// before it has the map of the allocation, and its PUTs may be waiting. Such a node therefore has a
// second budget, so that it does not depend on a new connection to a peer.
type updateAdmission struct {
	shared, allocating updateBudget
	allocationVersions sync.Map // Node ID to the map version of its last allocation for client writes.
}

func (a *updateAdmission) recordAllocation(nodeID uint32, mapVersion uint64) {
	a.allocationVersions.Store(nodeID, mapVersion)
}

// admit reports whether to send an update of byteCount bytes to a node whose map has baseVersion.
func (a *updateAdmission) admit(nodeID uint32, baseVersion uint64, byteCount int) bool {
	if a.shared.admit(byteCount) {
		return true
	}
	version, found := a.allocationVersions.Load(nodeID)
	return found && baseVersion < version.(uint64) && a.allocating.admit(byteCount)
}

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
