package index

import (
	"sync"
	"time"

	"github.com/tristore/tristore/internal/flow"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/rpc"
)

const (
	// A read is late after twice its average latency, and at least that average plus minHedgeMargin. Without any
	// fault, the waits for rounds make some reads take 1.5 times the average.
	minHedgeMargin = 15 * time.Millisecond
	// The first hedge of a read goes to the client's site if it can. The second goes to another, because
	// all stores of a site may fail together.
	maxHedges = 2
	// All gateways together send at most maxStoreHedgeRate hedges per second for each index store, and those of
	// hedgeBurstWindow at once. An overload makes every read late, and each hedge is a message of its own.
	maxStoreHedgeRate = 100
	hedgeBurstWindow  = 500 * time.Millisecond
)

// hedgePolicy decides when a read is also sent to another replica. Every replica's answer is linearizable
// and the caller waits throughout, so it takes the first one. See journal/hedged-index-reads.md.
type hedgePolicy struct {
	mutex            sync.Mutex
	averageLatencies [classCount]time.Duration
	// paidTime is when the client's share of maxStoreHedgeRate has paid for all earlier hedges.
	paidTime time.Time
}

func (p *hedgePolicy) computeDelay(class trafficClass) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.computeDelayLocked(class)
}

func (p *hedgePolicy) computeDelayLocked(class trafficClass) time.Duration {
	average := p.averageLatencies[class]
	if average == 0 {
		return minSilence
	}
	return average + max(average, minHedgeMargin)
}

// recordRead caps latency at the hedge delay, so that the reads of one stall raise that delay only gradually.
func (p *hedgePolicy) recordRead(class trafficClass, latency time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	sample := min(latency, p.computeDelayLocked(class))
	if average := p.averageLatencies[class]; average != 0 {
		sample = flow.UpdateAverage(average, sample)
	}
	p.averageLatencies[class] = sample
}

// admitWithinShare applies the client's share of maxStoreHedgeRate.
func (p *hedgePolicy) admitWithinShare(gatewayCount, storeCount int) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	backlog := max(0, time.Until(p.paidTime))
	if backlog > hedgeBurstWindow {
		return false
	}
	p.paidTime = time.Now().Add(backlog + time.Duration(gatewayCount)*time.Second/time.Duration(maxStoreHedgeRate*max(1, storeCount)))
	return true
}

// hedgedRead belongs to the goroutine that waits for op.
type hedgedRead struct {
	client     *Client
	op         *operation
	startTime  time.Time
	timer      *time.Timer
	hedgeCount int
}

func (c *Client) startHedgeTimer(op *operation) *hedgedRead {
	return &hedgedRead{client: c, op: op, startTime: time.Now(), timer: time.NewTimer(c.hedges.computeDelay(op.classify()))}
}

// handleTimeout sends the next hedge.
func (h *hedgedRead) handleTimeout() {
	c := h.client
	elapsed := time.Since(h.startTime)
	lateID := h.op.destinationID.Load()
	c.localStores.recordLateRead(lateID, h.startTime)
	var nodeID uint32
	if h.hedgeCount == 0 {
		nodeID = c.chooseReadReplica(h.op, lateID, true)
	}
	if nodeID == 0 {
		nodeID = c.chooseReadReplica(h.op, lateID, false)
	}
	if counts := c.loadNodeCounts(); nodeID == 0 || !c.hedges.admitWithinShare(counts.gateways, counts.stores) {
		h.timer.Reset(elapsed)
		return
	}
	c.sendHedge(nodeID, h.op)
	h.hedgeCount++
	if h.hedgeCount < maxHedges {
		h.timer.Reset(c.hedges.computeDelay(h.op.classify()))
	}
}

// sendHedge sends op alone, because it may be late only for a write of another key in its batch.
// It ignores a failure, since the ordinary attempts of op continue.
func (c *Client) sendHedge(nodeID uint32, op *operation) {
	c.metrics.retries.WithLabelValues("HEDGED").Inc()
	if op.onPeek != nil {
		c.sendPeeks(nodeID, peek{read: op.read, onObject: op.onPeek})
	}
	attempt := []*operation{{read: op.read}} // The ordinary attempt owns the other fields of op.
	request := c.buildReadBatch(attempt)
	request.AllowsFollower = true
	indexpb.ReadMethod.CallAsync(c.config.Transport, nodeID, rpc.LaneMetadata, request, rpc.Payload{}, attemptTimeout, func(response *indexpb.Response, _ rpc.Payload, _ error) {
		c.recordStoreState(response)
		if results := response.GetResults(); len(results) == 1 {
			c.voidDamagedResults(attempt, results)
			op.endHedge(results[0])
		}
	})
}
