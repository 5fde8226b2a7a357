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

// isImmediate reports that the link holds no frame back, unless it is blocked.
func (l *Link) isImmediate() bool { return l == nil || l.Uplink == nil && l.Delay == 0 }

const (
	// maxUplinkDelay is the length of an Uplink's queue. Further frames wait in the send queues of their connections.
	maxUplinkDelay = 50 * time.Millisecond
	// maxInterleavedBytes is the largest frame that enters a full queue, as TCP would interleave its packets with those of others.
	maxInterleavedBytes = 64 << 10
)

// scheduleFrame returns when a frame of size bytes may be sent, and true. If the Uplink's queue is full, it returns when
// to try again, and false. previousDueTime is that of the connection's previous frame.
func (l *Link) scheduleFrame(size int, previousDueTime time.Time) (time.Time, bool) {
	now := time.Now()
	if l.Uplink == nil {
		return now.Add(l.Delay), true
	}
	retryTime := l.Uplink.findAdmissionTime()
	if transmissionTime := previousDueTime.Add(-l.Delay); size <= maxInterleavedBytes && transmissionTime.Before(retryTime) {
		retryTime = transmissionTime
	}
	if now.Before(retryTime) {
		return retryTime, false
	}
	return l.Uplink.reserve(size).Add(l.Delay), true
}

// Uplink simulates a network interface with one bounded FIFO transmit queue.
type Uplink struct {
	BytesPerSecond int64

	mutex    sync.Mutex
	idleTime time.Time // When the last reserved byte has been transmitted.
}

// findAdmissionTime returns when the queue is no longer full.
func (u *Uplink) findAdmissionTime() time.Time {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.idleTime.Add(-maxUplinkDelay)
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
