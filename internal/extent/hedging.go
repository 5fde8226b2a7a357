package extent

import (
	"sync/atomic"
	"time"

	"github.com/tristore/tristore/internal/erasure"
)

const (
	minHedgeDelay      = 20 * time.Millisecond
	maxHedgeDelay      = time.Second
	hedgeLatencyFactor = 2
	// hedgeDelayPerBlock allows for a transfer at 80 MB/s.
	hedgeDelayPerBlock = 50 * time.Microsecond

	// A hedge reads k slots in place of one, which deepens an overload. Hedges that lose the race are
	// therefore limited to one in readsPerWastedHedge reads, after a burst of maxWastedHedges.
	readsPerWastedHedge = 50
	maxWastedHedges     = 16
	// A hedge asks one more slot for every sourcesPerSpareSource that it needs. Otherwise it would wait for
	// the slowest of k drives, which is rarely faster than the late one.
	sourcesPerSpareSource = 5
)

// hedgingPolicy decides when a read stops relying on a slow drive. Its updates may race; it is a heuristic.
type hedgingPolicy struct {
	siteLatencies [erasure.SiteCount]atomic.Int64
	usedTokens    atomic.Int64 // A wasted hedge uses readsPerWastedHedge, and each read returns one.
}

func (p *hedgingPolicy) recordLatency(slot int, latency time.Duration) {
	average := &p.siteLatencies[erasure.SlotSite(slot)]
	previous := time.Duration(average.Load())
	// One slow drive must not raise the delay for its whole site.
	average.Store(int64(updateAverage(previous, min(latency, 2*previous+minHedgeDelay))))
}

// computeDelay returns how long a read of blockCount blocks in slots waits before it hedges.
func (p *hedgingPolicy) computeDelay(slots erasure.SlotSet, blockCount uint32, isBackground bool) time.Duration {
	if isBackground {
		return maxHedgeDelay
	}
	if p.usedTokens.Load() > 0 {
		p.usedTokens.Add(-1)
	}
	var latency time.Duration
	for site := range erasure.SiteCount {
		if slots.InSite(site) != 0 {
			latency = max(latency, time.Duration(p.siteLatencies[site].Load()))
		}
	}
	return min(minHedgeDelay+hedgeLatencyFactor*latency+time.Duration(blockCount)*hedgeDelayPerBlock, maxHedgeDelay)
}

func (p *hedgingPolicy) takeToken() bool {
	if p.usedTokens.Load() >= maxWastedHedges*readsPerWastedHedge {
		return false
	}
	p.usedTokens.Add(readsPerWastedHedge)
	return true
}

// returnToken is called when a hedge has won.
func (p *hedgingPolicy) returnToken() {
	p.usedTokens.Add(-min(readsPerWastedHedge, p.usedTokens.Load()))
}
