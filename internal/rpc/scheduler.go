package rpc

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// Priority is the class of a Transfer. Traffic that is no Transfer precedes both.
type Priority int

// The priorities.
const (
	PriorityLarge      Priority = iota // The shards of a client's large object.
	PriorityBackground                 // Repair, moves and repacking.
	priorityCount
)

// Direction is that of a Transfer's payload, seen from the caller.
type Direction int

// The directions.
const (
	Send Direction = iota
	Receive
	directionCount
)

// Transfer describes one call with a large request or response.
type Transfer struct {
	Priority  Priority
	Direction Direction
	// Site is that of the peer. Transfers of one site have the same round trip.
	Site      int
	ByteCount int
	// Deadline orders the waiting transfers. From then on, a large transfer may also use the guaranteed share.
	Deadline time.Time
	// NodeID is the peer of a background transfer, and MinBytesPerSecond its rate with Site on a saturated link.
	NodeID            uint32
	MinBytesPerSecond uint64
}

// windowLimits are the parameters of a window. journal/link-scheduler.md has the measurements behind them.
type windowLimits struct {
	targetDelay            time.Duration
	minBytes, initialBytes int
	// congestedMinBytes is the value to which queues in the network can lower minBytes, or zero if they cannot.
	congestedMinBytes int
}

var (
	// sharedLimits apply within activityPeriod of traffic of a higher priority.
	sharedLimits = [priorityCount]windowLimits{
		PriorityLarge:      {targetDelay: 20 * time.Millisecond, minBytes: 2 << 20, congestedMinBytes: 128 << 10},
		PriorityBackground: {targetDelay: 10 * time.Millisecond, minBytes: 256 << 10},
	}
	// exclusiveLimits apply otherwise. They bound the delay of heartbeats and of the first small request.
	// Their initial window lets a stripe pass in one round trip.
	exclusiveLimits = windowLimits{targetDelay: 100 * time.Millisecond, minBytes: 2 << 20, initialBytes: 8 << 20}
)

const (
	activityPeriod = time.Second
	// baseLatencyDrift is the number of samples over which a base latency follows a lasting increase.
	baseLatencyDrift = 1024
	// The network is congested if it delays a transfer by minCongestionDelay, and by the round trips of TCP's slow start.
	minCongestionDelay  = 60 * time.Millisecond
	slowStartRoundTrips = 3
)

// Scheduler divides the node's link between index messages and small objects, large objects, and background work.
// It is safe for concurrent use.
//
// The first class is never delayed. A transfer of the others waits in the process until a window of its priority
// and direction admits it, so that sockets, links and drives have only short queues. A download is scheduled by
// delaying its request. Each window grows while its transfers are answered within a target delay of their site's
// base latency, and shrinks otherwise. It thus finds the capacity that higher priorities leave at any bottleneck,
// without a configured bandwidth. Background work has the lowest target, so it yields to large objects too.
// One sample changes a window by at most half of its bytes, so a minority of slow machines does not close it.
//
// Background transfers also have a rate for each site (siteRate).
//
// No class starves. Every window has a minimum, and late large transfers may carry as many bytes as small objects.
type Scheduler struct {
	// clientTime is that of the last RecordClientRequest, and smallTime that of the last RecordSmallTransfer.
	clientTime, smallTime atomicTime
	queues                [priorityCount][directionCount]transferQueue
}

// atomicTime is the time of the last event of a kind.
type atomicTime struct {
	origin      time.Time
	sinceOrigin atomic.Int64
}

func (t *atomicTime) setToNow() { t.sinceOrigin.Store(int64(time.Since(t.origin))) }

func (t *atomicTime) isRecent() bool {
	return time.Since(t.origin)-time.Duration(t.sinceOrigin.Load()) < activityPeriod
}

func newScheduler(waitSeconds *prometheus.CounterVec) *Scheduler {
	s := new(Scheduler)
	for priority, activity := range [priorityCount]*atomicTime{PriorityLarge: &s.smallTime, PriorityBackground: &s.clientTime} {
		activity.origin = time.Now().Add(-activityPeriod)
		for direction := range directionCount {
			s.queues[priority][direction] = transferQueue{
				higherActivity: activity,
				waitSeconds:    waitSeconds.WithLabelValues([...]string{"large", "background"}[priority], [...]string{"send", "receive"}[direction]),
				sharedLimits:   sharedLimits[priority],
				averageLatency: exclusiveLimits.targetDelay,
				baseLatencies:  map[int]time.Duration{},
				roundTrips:     map[int]time.Duration{},
			}
		}
	}
	return s
}

// RecordClientRequest reports a shard request of a client that the node sends or serves. Background work then yields.
func (s *Scheduler) RecordClientRequest() { s.clientTime.setToNow() }

// HasClients reports whether the node has recently sent or served shard requests of clients.
func (s *Scheduler) HasClients() bool { return s.clientTime.isRecent() }

// RecordSmallTransfer reports byteCount bytes of small objects. Large ones then yield, and may carry as many.
func (s *Scheduler) RecordSmallTransfer(direction Direction, byteCount int) {
	s.smallTime.setToNow()
	q := &s.queues[PriorityLarge][direction]
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.creditBytes = min(q.creditBytes, 0) + byteCount
	q.dispatchLocked()
}

// Acquire waits until transfer may start. The caller ends the Grant when the call has completed, and acquires before
// it starts the call's timeout. Acquire fails only if ctx ends while it waits.
func (s *Scheduler) Acquire(ctx context.Context, transfer Transfer) (*Grant, error) {
	q := &s.queues[transfer.Priority][transfer.Direction]
	grant := &Grant{transfer: transfer, queue: q, started: make(chan struct{})}
	q.mutex.Lock()
	index := len(q.waiting)
	for index > 0 && q.waiting[index-1].transfer.Deadline.After(transfer.Deadline) {
		index--
	}
	q.waiting = slices.Insert(q.waiting, index, grant)
	q.dispatchLocked()
	hasStarted := !grant.startTime.IsZero()
	q.mutex.Unlock()
	if hasStarted {
		return grant, nil
	}
	queueTime := time.Now()
	defer func() { q.waitSeconds.Add(time.Since(queueTime).Seconds()) }()
	select {
	case <-grant.started:
		return grant, nil
	case <-ctx.Done():
		grant.Discard()
		return nil, ctx.Err()
	}
}

// Grant is the share of a window that one transfer occupies. Its methods ignore a nil Grant and repeated calls.
type Grant struct {
	transfer Transfer
	queue    *transferQueue
	started  chan struct{}

	// queue.mutex guards the remaining fields.
	startTime time.Time
	// precedingBytes were in flight at startTime.
	precedingBytes int
	hasEnded       bool
}

// Release ends a transfer whose call has returned err. Unless it has failed, its latency adjusts the window.
// driveTime is the part of that latency at the drive, or zero if it is unknown.
func (g *Grant) Release(driveTime time.Duration, err error) { g.end(driveTime, err == nil) }

// Discard ends a transfer whose latency says nothing about the link.
func (g *Grant) Discard() { g.end(0, false) }

func (g *Grant) end(driveTime time.Duration, isSample bool) {
	if g == nil {
		return
	}
	q := g.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if g.hasEnded {
		return
	}
	g.hasEnded = true
	if g.startTime.IsZero() {
		q.waiting = slices.DeleteFunc(q.waiting, func(waiting *Grant) bool { return waiting == g })
	} else if index := slices.Index(q.inFlight, g); index >= 0 {
		q.removeInFlightLocked(index)
	}
	if isSample {
		q.adjustWindowLocked(g, driveTime)
	}
	q.dispatchLocked()
}

// transferQueue holds the transfers of one priority and direction.
type transferQueue struct {
	higherActivity *atomicTime
	sharedLimits   windowLimits
	waitSeconds    prometheus.Counter

	mutex          sync.Mutex
	windowBytes    int
	waiting        []*Grant // By deadline.
	inFlight       []*Grant // By start time.
	inFlightBytes  int
	creditBytes    int                   // Transfers past their deadline may exceed the window by this.
	baseLatencies  map[int]time.Duration // By site.
	roundTrips     map[int]time.Duration // By site, the shortest time of a transfer in the network.
	minBytesCut    int                   // By how much congestion has lowered sharedLimits.minBytes.
	averageLatency time.Duration
	limitedTime    time.Time // When a transfer last had to wait.
	expiryTimer    *time.Timer
	probe          Probe // Nil unless siteRates apply.
	siteRates      map[int]*siteRate
}

func (q *transferQueue) selectLimits() windowLimits {
	if q.higherActivity.isRecent() {
		limits := q.sharedLimits
		limits.minBytes -= q.minBytesCut
		return limits
	}
	return exclusiveLimits
}

// dispatchLocked starts the waiting transfers that the window admits.
func (q *transferQueue) dispatchLocked() {
	if len(q.waiting) == 0 {
		return
	}
	now := time.Now()
	limits := q.selectLimits()
	if q.limitedTime.IsZero() { // The link has not been measured yet.
		q.windowBytes = limits.initialBytes
	}
	q.windowBytes = max(q.windowBytes, limits.minBytes)
	// Transfers with a stalled machine leave the window, because they do not occupy the link.
	grantTimeout := 2*q.averageLatency + limits.targetDelay
	for len(q.inFlight) > 0 && now.Sub(q.inFlight[0].startTime) >= grantTimeout {
		q.removeInFlightLocked(0)
	}
	for len(q.waiting) > 0 {
		index, delay := q.findStartableLocked(now)
		if index < 0 {
			q.scheduleDispatchLocked(delay)
			return
		}
		next := q.waiting[index]
		if q.inFlightBytes >= q.windowBytes {
			q.limitedTime = now
			if q.creditBytes <= 0 || now.Before(next.transfer.Deadline) {
				q.scheduleDispatchLocked(grantTimeout - now.Sub(q.inFlight[0].startTime))
				return
			}
			q.creditBytes -= next.transfer.ByteCount
		}
		q.waiting = slices.Delete(q.waiting, index, index+1)
		q.recordStartLocked(next.transfer)
		next.startTime = now
		next.precedingBytes = q.inFlightBytes
		q.inFlight = append(q.inFlight, next)
		q.inFlightBytes += next.transfer.ByteCount
		close(next.started)
	}
}

func (q *transferQueue) scheduleDispatchLocked(delay time.Duration) {
	if q.expiryTimer != nil {
		q.expiryTimer.Reset(delay)
		return
	}
	q.expiryTimer = time.AfterFunc(delay, func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.dispatchLocked()
	})
}

func (q *transferQueue) removeInFlightLocked(index int) {
	q.inFlightBytes -= q.inFlight[index].transfer.ByteCount
	q.inFlight = slices.Delete(q.inFlight, index, index+1)
}

// adjustMinWindowLocked lowers the minimum of the window while the network delays transfers. The minimums of all nodes
// together may exceed the queue of a narrow link, whose packet losses then stall small objects. The queues of drives do
// not lower it, because a hard disk always exceeds the target delay (journal/link-overload.md).
func (q *transferQueue) adjustMinWindowLocked(finished Transfer, networkTime time.Duration) {
	roundTrip := min(cmp.Or(q.roundTrips[finished.Site], networkTime), networkTime)
	q.roundTrips[finished.Site] = roundTrip
	step := finished.ByteCount / 2
	if networkTime-roundTrip <= max(minCongestionDelay, slowStartRoundTrips*roundTrip) {
		step = -step
	}
	q.minBytesCut = min(max(q.minBytesCut+step, 0), q.sharedLimits.minBytes-q.sharedLimits.congestedMinBytes)
}

func (q *transferQueue) adjustWindowLocked(finished *Grant, driveTime time.Duration) {
	latency := time.Since(finished.startTime)
	q.averageLatency += (latency - q.averageLatency) / 8
	switch networkTime := max(latency-driveTime, 1); {
	case finished.transfer.Priority == PriorityBackground: // The drive's own scheduler limits it.
		latency = networkTime
	case driveTime > 0: // Small objects share the drive's queue, so the window of large ones yields to that delay too.
		q.adjustMinWindowLocked(finished.transfer, networkTime)
	}
	limits := q.selectLimits()
	base, isKnown := q.baseLatencies[finished.transfer.Site]
	switch {
	case !isKnown || latency < base:
		base = latency
	case finished.precedingBytes <= limits.minBytes: // Otherwise the base would follow the window's own queue.
		base += (latency - base) / baseLatencyDrift
	}
	q.baseLatencies[finished.transfer.Site] = base

	gain := max(1-float64(latency-base)/float64(limits.targetDelay), -1)
	// A window that was not full says nothing about a larger one.
	if gain < 0 || !q.limitedTime.Before(finished.startTime) {
		q.windowBytes = max(q.windowBytes+int(gain*float64(finished.transfer.ByteCount)/2), limits.minBytes)
	}
}
