package rpc

import (
	"sync"
	"sync/atomic"
	"time"
)

// Link injects latency, a bandwidth limit and partitions into the traffic from the local node to one peer. It exists
// for development clusters on real sockets. A two-way partition blocks the Link on both nodes.
type Link struct {
	// Delay is added to every frame: half of the simulated round trip.
	Delay time.Duration
	// Uplink, if not nil, limits the bandwidth of all Links that share it.
	Uplink  *Uplink
	blocked atomic.Bool
}

// SetBlocked starts or ends a partition. While it lasts, no frame or handshake reaches the peer.
func (l *Link) SetBlocked(blocked bool) { l.blocked.Store(blocked) }

func (l *Link) isBlocked() bool { return l != nil && l.blocked.Load() }

// scheduleFrame returns when a frame of size bytes that is queued now may be sent, or zero for at once.
func (l *Link) scheduleFrame(size int) time.Time {
	switch {
	case l == nil, l.Uplink == nil && l.Delay == 0:
		return time.Time{}
	case l.Uplink == nil:
		return time.Now().Add(l.Delay)
	}
	return l.Uplink.reserve(size).Add(l.Delay)
}

// Uplink simulates a network interface with one FIFO transmit queue.
type Uplink struct {
	BytesPerSecond int64

	mutex    sync.Mutex
	idleTime time.Time // When the last reserved byte has been transmitted.
}

// reserve returns when size further bytes have been transmitted.
func (u *Uplink) reserve(size int) time.Time {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if now := time.Now(); now.After(u.idleTime) {
		u.idleTime = now
	}
	u.idleTime = u.idleTime.Add(time.Duration(size) * time.Second / time.Duration(u.BytesPerSecond))
	return u.idleTime
}
