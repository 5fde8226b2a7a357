package reader

import (
	"sync/atomic"
	"time"

	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent"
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
	// While a site's drives take overloadedReadLatency on average, no drive is the exception that a hedge
	// avoids. Hedges would still win about half of their races, and multiply the load by k.
	overloadedReadLatency = 150 * time.Millisecond
	// A read hedges whatever the load after outlierLatencyFactor times the average latency, which few reads
	// reach, or after maxOutlierDelay, because it would soon time out.
	outlierLatencyFactor = 8
	maxOutlierDelay      = 3 * time.Second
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
	average.Store(int64(extent.UpdateAverage(previous, min(latency, 2*previous+minHedgeDelay))))
}

// computeDelay returns how long a read of blockCount blocks in slots waits before it hedges.
func (p *hedgingPolicy) computeDelay(slots erasure.SlotSet, blockCount uint32, isBackground bool) time.Duration {
	if isBackground {
		return maxHedgeDelay
	}
	if p.usedTokens.Load() > 0 {
		p.usedTokens.Add(-1)
	}
	return min(minHedgeDelay+hedgeLatencyFactor*p.estimateLatency(slots)+time.Duration(blockCount)*hedgeDelayPerBlock, maxHedgeDelay)
}

// estimateLatency returns the highest average latency of the sites of slots.
func (p *hedgingPolicy) estimateLatency(slots erasure.SlotSet) (latency time.Duration) {
	for site := range erasure.SiteCount {
		if slots.InSite(site) != 0 {
			latency = max(latency, time.Duration(p.siteLatencies[site].Load()))
		}
	}
	return latency
}

// isOutlier reports whether a read that has awaited slots for elapsed hedges without a token.
func (p *hedgingPolicy) isOutlier(slots erasure.SlotSet, elapsed time.Duration) bool {
	return elapsed >= min(max(outlierLatencyFactor*p.estimateLatency(slots), maxHedgeDelay), maxOutlierDelay)
}

// takeToken reports whether a read that awaits slots may hedge.
func (p *hedgingPolicy) takeToken(slots erasure.SlotSet) bool {
	if p.usedTokens.Load() >= maxWastedHedges*readsPerWastedHedge || p.estimateLatency(slots) >= overloadedReadLatency {
		return false
	}
	p.usedTokens.Add(readsPerWastedHedge)
	return true
}

// returnToken is called when a hedge has won.
func (p *hedgingPolicy) returnToken() {
	p.usedTokens.Add(-min(readsPerWastedHedge, p.usedTokens.Load()))
}
