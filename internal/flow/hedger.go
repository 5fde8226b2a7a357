package flow

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tristore/tristore/internal/erasure"
)

// Hedger decides when a read stops relying on a slow drive. A hedge reads two to k slots in place of one, which
// would deepen an overload, so hedges have a budget. Its updates may race; it is a heuristic.
type Hedger struct {
	config        HedgingConfig
	deniedHedges  prometheus.Counter
	siteLatencies [erasure.SiteCount]atomic.Int64
	usedTokens    atomic.Int64 // A wasted hedge uses ReadsPerWastedHedge, and each read returns one.
}

// NewHedger returns the Hedger of one reader.
func (p *Policy) NewHedger() *Hedger {
	return &Hedger{config: p.Hedging, deniedHedges: p.decisions.WithLabelValues(p.Reads.Name, "deny_hedge")}
}

// RecordLatency reports a successful request to the drive in slot.
func (h *Hedger) RecordLatency(slot int, latency time.Duration) {
	average := &h.siteLatencies[erasure.SlotSite(slot)]
	previous := time.Duration(average.Load())
	// One slow drive must not raise the delay for its whole site.
	average.Store(int64(UpdateAverage(previous, min(latency, 2*previous+h.config.MinDelay))))
}

// StartRead returns how long a read of blockCount blocks in slots waits before it hedges.
func (h *Hedger) StartRead(slots erasure.SlotSet, blockCount uint32, isBackground bool) time.Duration {
	if !isBackground && h.usedTokens.Load() > 0 {
		h.usedTokens.Add(-1)
	}
	return h.ComputeDelay(slots, blockCount, isBackground)
}

// ComputeDelay returns the time after which a request for blockCount blocks in slots is late.
func (h *Hedger) ComputeDelay(slots erasure.SlotSet, blockCount uint32, isBackground bool) time.Duration {
	if isBackground {
		return h.config.MaxDelay
	}
	transferTime := time.Duration(blockCount) * h.config.DelayPerBlock
	return min(h.config.MinDelay+time.Duration(h.config.LatencyFactor)*h.estimateLatency(slots)+transferTime, h.config.MaxDelay)
}

// estimateLatency returns the highest average latency of the sites of slots.
func (h *Hedger) estimateLatency(slots erasure.SlotSet) (latency time.Duration) {
	for site := range erasure.SiteCount {
		if !slots.InSite(site).IsEmpty() {
			latency = max(latency, time.Duration(h.siteLatencies[site].Load()))
		}
	}
	return latency
}

// IsOutlier reports whether a read that has waited for elapsed hedges without a token.
func (h *Hedger) IsOutlier(elapsed time.Duration) bool { return elapsed >= h.config.MaxDelay }

// TakeToken reports whether a read that awaits slots may hedge.
func (h *Hedger) TakeToken(slots erasure.SlotSet) bool {
	if h.usedTokens.Load() >= h.config.MaxWastedHedges*h.config.ReadsPerWastedHedge || h.estimateLatency(slots) >= h.config.MaxSiteLatency {
		h.deniedHedges.Inc()
		return false
	}
	h.usedTokens.Add(h.config.ReadsPerWastedHedge)
	return true
}

// ReturnToken is called when a hedge has won.
func (h *Hedger) ReturnToken() {
	h.usedTokens.Add(-min(h.config.ReadsPerWastedHedge, h.usedTokens.Load()))
}

// readsPerWideRequest is the number of reads that pay for one request of a hedge that decodes a wide stripe.
const readsPerWideRequest = 10

// ChargeWideHedge accounts for a hedge that asks requestCount slots of a wide stripe. It is paid even if it
// wins, because up to a hundred requests delay other reads.
func (h *Hedger) ChargeWideHedge(requestCount int) {
	limit := 2 * h.config.MaxWastedHedges * h.config.ReadsPerWastedHedge
	h.usedTokens.Store(min(h.usedTokens.Load()+int64(requestCount)*readsPerWideRequest, limit))
}
