package replication

import (
	"context"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/timing"
)

const (
	// The bytes per second of a catchUpPacer. Both limited rates together leave half of a link of 1 Gbit/s.
	limitedLogRate      = 16 << 20
	limitedSnapshotRate = 32 << 20
	maxLogRate          = 400 << 20
	// catchUpBurst is the unused time that a rate limit makes up for.
	catchUpBurst = 20 * time.Millisecond
	// catchUpStatePeriod is how long a request, or the lack of a quorum, affects the rates.
	catchUpStatePeriod = 3 * tickInterval
	// laggingFollowerCount followers, those of one site, get new entries in addition to limitedLogRate.
	laggingFollowerCount = 3
)

// catchUpPacer limits the log entries and snapshots that a store sends to lagging followers, while the store
// has requests. A site that returns would otherwise fill the links of all leaders at once, and the event loop, which
// reads and encodes the entries, would serve no request. The limits do not apply while a group needs such a follower
// for its quorum. See journal/catch-up-pacing.md.
//
// It is safe for concurrent use.
type catchUpPacer struct {
	mutex                        sync.Mutex
	requestTime, lacksQuorumTime time.Time
	// The rates have paid for all earlier bytes at these times.
	logPaidTime, snapshotPaidTime time.Time
}

func computeTransferTime(byteCount, bytesPerSecond int) time.Duration {
	return time.Duration(byteCount) * time.Second / time.Duration(bytesPerSecond)
}

// advancePaidTime returns paidTime after a further transfer of byteCount bytes.
func advancePaidTime(paidTime time.Time, byteCount, bytesPerSecond int) time.Time {
	return time.Now().Add(max(time.Until(paidTime), -catchUpBurst) + computeTransferTime(byteCount, bytesPerSecond))
}

// recordRequests notes that the store has a request in flight.
func (p *catchUpPacer) recordRequests() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.requestTime = time.Now()
}

// recordProposal raises the log's rate by a new entry, so that a backlog shrinks under any load.
func (p *catchUpPacer) recordProposal(byteCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Since(p.logPaidTime) < catchUpBurst {
		p.logPaidTime = p.logPaidTime.Add(-computeTransferTime(laggingFollowerCount*byteCount, limitedLogRate))
	}
}

// recordLackOfQuorum notes that a group cannot commit without a lagging follower.
func (p *catchUpPacer) recordLackOfQuorum() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lacksQuorumTime = time.Now()
}

func (p *catchUpPacer) isLimited() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.isLimitedLocked()
}

func (p *catchUpPacer) isLimitedLocked() bool {
	return time.Since(p.requestTime) < catchUpStatePeriod && time.Since(p.lacksQuorumTime) >= catchUpStatePeriod
}

// admitLogRead reports whether a leader may now read byteCount bytes of applied entries from the store. Until
// Raft has found the end of a follower's log, it asks for another copy with each of that follower's responses.
func (p *catchUpPacer) admitLogRead(byteCount int) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Now().Before(p.logPaidTime) {
		return false
	}
	rate := maxLogRate
	if p.isLimitedLocked() {
		rate = limitedLogRate
	}
	p.logPaidTime = advancePaidTime(p.logPaidTime, byteCount, rate)
	return true
}

// waitForSnapshotChunk returns when a chunk of byteCount bytes may be sent, or ctx ends. isPaced limits a store without requests too.
func (p *catchUpPacer) waitForSnapshotChunk(ctx context.Context, byteCount int, isPaced bool) {
	var delay time.Duration
	p.mutex.Lock()
	if isPaced || p.isLimitedLocked() {
		delay = time.Until(p.snapshotPaidTime)
		p.snapshotPaidTime = advancePaidTime(p.snapshotPaidTime, byteCount, limitedSnapshotRate)
	}
	p.mutex.Unlock()
	if delay > 0 {
		timing.Sleep(ctx, delay)
	}
}
