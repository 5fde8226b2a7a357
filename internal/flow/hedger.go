package flow

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// Hedger decides when a read stops relying on a slow drive. A hedge reads two to k slots in place of one, which
// would deepen an overload, so hedges have a budget. Its updates may race; it is a heuristic.
type Hedger struct {
	config       HedgingConfig
	deniedHedges prometheus.Counter
	usedTokens   atomic.Int64 // A wasted hedge uses ReadsPerWastedHedge, and each read returns one.
	earlyDebt    atomic.Int64 // Each request of an early hedge adds earlyRequestCost.
}

const (
	earlyRequestCost     = 1024
	maxEarlyRequestBurst = 512
	maxEarlyDebt         = maxEarlyRequestBurst * earlyRequestCost
)

// NewHedger returns the Hedger of one reader.
func (p *Policy) NewHedger() *Hedger {
	return &Hedger{config: p.Hedging, deniedHedges: p.decisions.WithLabelValues(p.Reads.Name, "deny_hedge")}
}

// StartRead returns how long a read of blockCount blocks from sites with the given average latency waits before it hedges.
func (h *Hedger) StartRead(latency time.Duration, blockCount uint32, isBackground bool) time.Duration {
	if !isBackground && h.usedTokens.Load() > 0 {
		h.usedTokens.Add(-1)
	}
	return h.ComputeDelay(latency, blockCount, isBackground)
}

// ComputeDelay returns the time after which a request for blockCount blocks from sites with the given average latency is late.
func (h *Hedger) ComputeDelay(latency time.Duration, blockCount uint32, isBackground bool) time.Duration {
	if isBackground {
		return h.config.MaxDelay
	}
	return min(h.config.MinDelay+time.Duration(h.config.LatencyFactor)*latency+h.estimateTransferTime(blockCount), h.config.MaxDelay)
}

// ComputeEarlyDelay returns the time until an early hedge of a request for blockCount blocks from sites with the given latency limit.
// It grows to twice that limit as the budget is used, so a short budget serves the slowest reads and not the first ones.
func (h *Hedger) ComputeEarlyDelay(latencyLimit time.Duration, blockCount uint32) time.Duration {
	delay := max(latencyLimit, h.config.MinEarlyDelay)
	return delay + delay*time.Duration(h.earlyDebt.Load())/maxEarlyDebt + h.estimateTransferTime(blockCount)
}

// estimateTransferTime returns the part of a hedge delay that allows for the size of the read.
func (h *Hedger) estimateTransferTime(blockCount uint32) time.Duration {
	return time.Duration(blockCount) * h.config.DelayPerBlock
}

// EarnEarlyHedges adds a share of a read's requestCount requests to the budget of early hedges, and reports whether
// it may send one. The share is proportional to the headroom of its sites, from 0 to 1. latency is as for
// TakeToken, and zero before the first read.
func (h *Hedger) EarnEarlyHedges(requestCount int, latency time.Duration, headroom float64) bool {
	share := h.config.EarlyShare * headroom
	if share == 0 || latency == 0 || latency >= h.config.MaxSiteLatency {
		return false
	}
	h.earlyDebt.Add(-min(int64(share*float64(requestCount)*earlyRequestCost), h.earlyDebt.Load()))
	return true
}

// TakeEarlyHedge reports whether a read may send requestCount further requests before its hedge delay has
// passed. They are paid even if they win.
func (h *Hedger) TakeEarlyHedge(requestCount int) bool {
	if h.earlyDebt.Load() >= maxEarlyDebt {
		return false
	}
	h.earlyDebt.Add(int64(requestCount) * earlyRequestCost)
	return true
}

// TakeToken reports whether a read that awaits sites with the given average latency may hedge.
func (h *Hedger) TakeToken(latency time.Duration) bool {
	if h.usedTokens.Load() >= h.config.MaxWastedHedges*h.config.ReadsPerWastedHedge || latency >= h.config.MaxSiteLatency {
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
