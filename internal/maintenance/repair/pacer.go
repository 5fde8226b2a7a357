package repair

import (
	"sync"
	"time"

	"github.com/tristore/tristore/internal/drive"
)

const (
	// pacingFactor is the interval between two source reads, divided by the time for which one occupies the link.
	pacingFactor = 8
	// maxReadInterval guarantees progress on a link that clients saturate.
	maxReadInterval = 400 * time.Millisecond
	// criticalSpeedup divides the interval after a read for a stripe that is close to unreadable. It is the ratio
	// of the two classes' weights in the drives' schedulers.
	criticalSpeedup = 4
	// sampleCount is the number of transfers over which the link's speed is averaged.
	sampleCount = 8
	// maxEstimateAge is how long that speed is valid without a transfer.
	maxEstimateAge = 5 * time.Second
)

// readPacer spaces the source reads of a node that also serves clients.
//
// The drives' schedulers protect only the drives. A rebuilt byte also costs k bytes on the machines' links and
// processors, and with fast drives the concurrent windows keep a queue of a hundred MiB at each link. The pacer
// measures for how long a response occupies the path to this node, without the time at the source's drive, and starts
// reads pacingFactor times that far apart. Client traffic lengthens the transfers, so repair gets a fixed share of the
// capacity that clients leave, without a model of the link's speed.
type readPacer struct {
	mutex sync.Mutex
	// The duration and the size of recent transfers, as sums with exponentially decaying weights.
	transferDuration time.Duration
	transferBytes    int64
	lastArrivalTime  time.Time
	nextReadTime     time.Time
}

// reserveRead returns the delay after which the caller may start a read of byteCount bytes.
func (p *readPacer) reserveRead(now time.Time, class drive.Class, byteCount int) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// Rebuilds start together, before the first response, so they assume a slow link.
	if now.Sub(p.lastArrivalTime) > maxEstimateAge {
		p.transferDuration = sampleCount * maxReadInterval / pacingFactor
		p.transferBytes = sampleCount * windowBlocks * drive.BlockSize
	}
	delay := max(p.nextReadTime.Sub(now), 0)
	expectedDuration := p.transferDuration * time.Duration(byteCount) / time.Duration(p.transferBytes)
	interval := min(pacingFactor*expectedDuration, maxReadInterval)
	if class == drive.ClassRepairCritical {
		interval /= criticalSpeedup
	}
	p.nextReadTime = now.Add(delay + interval)
	return delay
}

// recordTransfer reports a response that has arrived after duration in the network. The time that it shared
// with the previous response is not counted again, so a burst of reads does not inflate the estimate.
func (p *readPacer) recordTransfer(now time.Time, byteCount int, duration time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	duration = max(min(duration, now.Sub(p.lastArrivalTime), maxReadInterval), 0)
	p.transferDuration += duration - p.transferDuration/sampleCount
	p.transferBytes += int64(byteCount) - p.transferBytes/sampleCount
	p.lastArrivalTime = now
}
