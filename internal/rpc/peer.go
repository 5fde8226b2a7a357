package rpc

import (
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	minRedialDelay = 20 * time.Millisecond
	maxRedialDelay = time.Second
)

// peer holds the outbound connections to one node, and the redial backoff that they share.
type peer struct {
	transport   *Transport
	nodeID      uint32
	connections [laneCount]atomic.Pointer[outboundConnection]
	unreachable atomic.Bool

	mutex        sync.Mutex
	lastFailure  error // nil unless the last dial failed or a connection went silent
	failedLane   Lane
	redialDelay  time.Duration
	nextDialTime time.Time
}

// acquireConnection returns the connection of lane, which may still be dialing. During the backoff
// it returns the last failure.
func (p *peer) acquireConnection(lane Lane) (*outboundConnection, error) {
	if connection := p.connections[lane].Load(); connection != nil {
		return connection, nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if connection := p.connections[lane].Load(); connection != nil {
		return connection, nil
	}
	if p.lastFailure != nil && time.Now().Before(p.nextDialTime) {
		return nil, p.lastFailure
	}
	connection := newOutboundConnection(p, lane, p.lastFailure != nil)
	p.connections[lane].Store(connection)
	if !p.transport.startGoroutine(connection.run) {
		p.connections[lane].Store(nil)
		return nil, ErrClosed
	}
	return connection, nil
}

func (p *peer) checkReachable() bool {
	if !p.unreachable.Load() {
		return true
	}
	p.mutex.Lock()
	lane := p.failedLane
	p.mutex.Unlock()
	_, _ = p.acquireConnection(lane) // only a probe
	return false
}

func (p *peer) isRefusingConnections() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return errors.Is(p.lastFailure, syscall.ECONNREFUSED)
}

// recordSuspicion notes that the connection of lane is unresponsive, or was lost.
func (p *peer) recordSuspicion(lane Lane) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.failedLane = lane
	p.unreachable.Store(true)
}

// recordFailure starts or extends the backoff.
func (p *peer) recordFailure(lane Lane, cause error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.lastFailure == nil {
		p.transport.config.Logger.Info("peer is unreachable", "peer", p.nodeID, "lane", lane.String(), "error", cause)
	}
	p.lastFailure, p.failedLane = cause, lane
	p.redialDelay = min(max(2*p.redialDelay, minRedialDelay), maxRedialDelay)
	p.nextDialTime = time.Now().Add(p.redialDelay/2 + rand.N(p.redialDelay/2))
	p.unreachable.Store(true)
}

// recordContact notes that the peer answered or connected.
func (p *peer) recordContact() {
	if !p.unreachable.Load() {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastFailure, p.redialDelay = nil, 0
	p.unreachable.Store(false)
}
