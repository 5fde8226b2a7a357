package repair

import (
	"sync"
	"time"

	"github.com/tristore/tristore/internal/flow"
)

const (
	// pacingFactor is the interval between two source reads, divided by the time for which one occupies the link.
	pacingFactor = 4
	// maxReadInterval guarantees progress on a link that clients saturate.
	maxReadInterval = 100 * time.Millisecond
)

// readPacer spaces the source reads of a node that also serves clients.
//
// The drives' schedulers protect only the drives. A rebuilt byte also costs k bytes on the machines' links and
// processors, and with fast drives the concurrent windows keep a queue of a hundred MiB at each link. The pacer
// measures for how long a response occupies the path to this node, without the time at the source's drive, and starts
// reads pacingFactor times that far apart. Client traffic lengthens the transfers, so repair gets a fixed share of the
// capacity that clients leave, without a model of the link's speed.
type readPacer struct {
	mutex           sync.Mutex
	averageDuration time.Duration // Of one transfer.
	lastArrivalTime time.Time
	nextReadTime    time.Time
}

// reserveRead returns the delay after which the caller may start one read.
func (p *readPacer) reserveRead(now time.Time) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delay := max(p.nextReadTime.Sub(now), 0)
	p.nextReadTime = now.Add(delay + min(pacingFactor*p.averageDuration, maxReadInterval))
	return delay
}

// recordTransfer reports a response that has arrived after duration in the network. The time that it shared
// with the previous response is not counted again, so a burst of reads does not inflate the average.
func (p *readPacer) recordTransfer(now time.Time, duration time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.averageDuration = flow.UpdateAverage(p.averageDuration, max(min(duration, now.Sub(p.lastArrivalTime)), 0))
	p.lastArrivalTime = now
}
