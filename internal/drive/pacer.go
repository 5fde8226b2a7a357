package drive

import (
	"sync"
	"time"
)

const (
	// pacingFactor is the interval between two transfers, divided by the time for which one occupies the link.
	pacingFactor = 8
	// MaxTransferInterval guarantees progress on a link that clients saturate.
	MaxTransferInterval = 400 * time.Millisecond
	// minRepackBytesPerSecond is the same guarantee for repacking, whose transfers may be small. At this rate,
	// 1,000 nodes repack photos as fast as 10,000 PUT/s store them.
	minRepackBytesPerSecond = 7_000_000
	// criticalSpeedup divides the interval after a read for a stripe that is close to unreadable. It is the ratio
	// of the two classes' weights in the drives' schedulers.
	criticalSpeedup = 4
	// transferSampleCount is the number of transfers over which the link's speed is averaged.
	transferSampleCount = 8
	// maxEstimateAge is how long that speed is valid without a transfer.
	maxEstimateAge = 5 * time.Second
	// initialTransferBytes may be transferred in each MaxTransferInterval without a valid estimate.
	initialTransferBytes = 1 << 20
	// maxPacedRequestBlocks bounds the time for which client traffic waits behind one request of a split transfer.
	// It exceeds the units of the wide codes, because each further request costs a seek.
	maxPacedRequestBlocks = 160
)

// LinkPacer spaces the transfers of one background job, repair or repacking, on a node that also serves clients.
//
// The drives' schedulers protect only the drives. A rebuilt byte also costs k bytes on the machines' links and
// processors, and a repacked byte four. With fast drives, either job keeps a queue of tens of MiB at a link. The pacer
// measures for how long a response occupies the path to this node, without the time at the source's drive, and starts
// transfers pacingFactor times that far apart. Client traffic lengthens the transfers, so the job gets a fixed share of the
// capacity that clients leave, without a model of the link's speed.
//
// Only reads from other nodes of the same site are measured, because the round trip to another site does not occupy
// the link. Writes use the estimate of the preceding reads.
type LinkPacer struct {
	Site int // Of this node.
	// IsEnabled reports whether transfers must now yield to clients.
	IsEnabled func() bool

	mutex sync.Mutex
	// The duration and the size of recent transfers, as sums with exponentially decaying weights.
	transferDuration time.Duration
	transferBytes    int64
	lastArrivalTime  time.Time
	nextTransferTime time.Time
}

// ReserveTransfer returns the delay after which the caller may start a transfer of byteCount bytes.
func (p *LinkPacer) ReserveTransfer(now time.Time, class Class, byteCount int) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// Rebuilds start together, before the first response, so they assume a slow link.
	if min(now.Sub(p.lastArrivalTime), now.Sub(p.nextTransferTime)) > maxEstimateAge {
		p.transferDuration = transferSampleCount * MaxTransferInterval / pacingFactor
		p.transferBytes = transferSampleCount * initialTransferBytes
	}
	delay := max(p.nextTransferTime.Sub(now), 0)
	expectedDuration := p.transferDuration * time.Duration(byteCount) / time.Duration(p.transferBytes)
	interval := min(pacingFactor*expectedDuration, MaxTransferInterval)
	if class == ClassRepairCritical {
		interval /= criticalSpeedup
	}
	if class == ClassRepack {
		interval = min(interval, time.Duration(byteCount)*time.Second/minRepackBytesPerSecond)
	}
	p.nextTransferTime = now.Add(delay + interval)
	return delay
}

// recordTransfer reports a response that has arrived after duration in the network. The time that it shared
// with the previous response is not counted again, so a burst of reads does not inflate the estimate.
func (p *LinkPacer) recordTransfer(now time.Time, byteCount int, duration time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	duration = max(min(duration, now.Sub(p.lastArrivalTime), MaxTransferInterval), 0)
	p.transferDuration += duration - p.transferDuration/transferSampleCount
	p.transferBytes += int64(byteCount) - p.transferBytes/transferSampleCount
	p.lastArrivalTime = now
}
