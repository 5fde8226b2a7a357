package rpc

import (
	"sync/atomic"
	"time"
)

// Link injects latency and partitions into the traffic from the local node to one peer. It exists
// for development clusters on real sockets. A two-way partition blocks the Link on both nodes.
type Link struct {
	// Delay is added to every frame: half of the simulated round trip.
	Delay   time.Duration
	blocked atomic.Bool
}

// SetBlocked starts or ends a partition. While it lasts, no frame or handshake reaches the peer.
func (l *Link) SetBlocked(blocked bool) { l.blocked.Store(blocked) }

func (l *Link) isBlocked() bool { return l != nil && l.blocked.Load() }
