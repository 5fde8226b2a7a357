package index

import (
	"slices"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/flow"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/rpc"
)

const (
	// A store is silent when it has answered none of its batches for silenceLatencyFactor times their
	// average latency, and at least for minSilence.
	minSilence           = 100 * time.Millisecond
	silenceLatencyFactor = 2
	// The interval between lookups is 1/lookupsPerSilence of the silence so far, and at least minLookupInterval.
	minLookupInterval = 20 * time.Millisecond
	lookupsPerSilence = 8
)

// batch is one request in flight.
type batch struct {
	// operations has nil in place of each one that was redirected or completed.
	operations []*operation
	// completed has the mutations whose results a follower has given.
	completed []*operation
	finish    flow.Finish
	sendTime  time.Time
}

// storeMonitor holds the batches in flight to one store, so that they need not wait for their
// timeout if the store fails.
//
// While the store is silent, the monitor asks other replicas who leads the ranges of those batches.
// The question also makes them check on their leader. An operation whose range has another leader
// leaves its batch with an unknown outcome, as after a timeout, and is sent to that leader at once.
// A store that is only slow remains the leader, and receives no second attempt.
type storeMonitor struct {
	client *Client
	nodeID uint32

	mutex   sync.Mutex
	batches map[*batch]struct{}
	// progressTime is that of the last answer, or of the batch that ended an idle period.
	progressTime   time.Time
	averageLatency time.Duration
	isTimerRunning bool
}

func (c *Client) findMonitor(nodeID uint32) *storeMonitor {
	monitor, found := c.monitors.Load(nodeID)
	if !found {
		monitor, _ = c.monitors.LoadOrStore(nodeID, &storeMonitor{client: c, nodeID: nodeID, batches: map[*batch]struct{}{}})
	}
	return monitor.(*storeMonitor)
}

// addBatch calls send, which encodes the operations, before any of them can be redirected.
func (m *storeMonitor) addBatch(added *batch, send func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	send()
	if len(m.batches) == 0 {
		m.progressTime = added.sendTime
	}
	m.batches[added] = struct{}{}
	if !m.isTimerRunning {
		m.isTimerRunning = true
		time.AfterFunc(m.computeTimeoutLocked(), m.checkSilence)
	}
}

// removeBatch returns false if all operations of ended were redirected, which has finished it.
func (m *storeMonitor) removeBatch(ended *batch, hasResponded bool) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	_, found := m.batches[ended]
	delete(m.batches, ended)
	if found && hasResponded {
		m.progressTime = time.Now()
		m.averageLatency = flow.UpdateAverage(m.averageLatency, m.progressTime.Sub(ended.sendTime))
	}
	return found
}

// computeTimeoutLocked returns the silence after which lookups start. A gateway commits nothing while its stripes
// wait for a lost site, so a second timeout for that site's stores would add to the first.
func (m *storeMonitor) computeTimeoutLocked() time.Duration {
	config := &m.client.config
	if config.IsSiteSilent != nil && config.IsSiteSilent(int(config.Source.Map().Nodes[m.nodeID].GetSite())) {
		return 0
	}
	return max(minSilence, silenceLatencyFactor*m.averageLatency)
}

func (m *storeMonitor) checkSilence() {
	c := m.client
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.batches) == 0 || c.ctx.Err() != nil {
		m.isTimerRunning = false
		return
	}
	silence := time.Since(m.progressTime)
	delay := m.computeTimeoutLocked() - silence
	if delay <= 0 {
		m.lookUpLeadersLocked()
		delay = flow.AddJitter(max(minLookupInterval, silence/lookupsPerSilence, c.computeLeaderlessPause()))
	}
	time.AfterFunc(delay, m.checkSilence)
}

func (m *storeMonitor) lookUpLeadersLocked() {
	c := m.client
	request := new(indexpb.LookupRequest)
	var nodeIDs []uint32
	isIncluded := map[uint64]bool{}
	for pending := range m.batches {
		for _, op := range pending.operations {
			if op == nil {
				continue
			}
			route := c.routes.find(op.key)
			if isIncluded[route.GetRangeId()] || len(request.Keys) == maxLookupKeys {
				continue
			}
			isIncluded[route.GetRangeId()] = true
			request.Keys = append(request.Keys, op.key)
			otherIDs := slices.DeleteFunc(slices.Clone(route.GetNodeIds()), func(nodeID uint32) bool { return nodeID == m.nodeID })
			nodeIDs = c.addLookupNodes(nodeIDs, otherIDs)
			// One of these stores will lead, and the handshake takes as long as its election.
			for _, nodeID := range otherIDs {
				c.config.Transport.Connect(nodeID, rpc.LaneMetadata)
			}
		}
	}
	for _, nodeID := range nodeIDs {
		indexpb.LookupMethod.CallAsync(c.config.Transport, nodeID, rpc.LaneMetadata, request, rpc.Payload{}, lookupTimeout, m.handleLookupResponse)
	}
}

func (m *storeMonitor) handleLookupResponse(response *indexpb.Response, _ rpc.Payload, _ error) {
	c := m.client
	c.routes.update(response.GetRoutes())
	redirected, emptied := m.takeRedirectedOperations()
	for _, op := range redirected {
		if c.endAttempt(op, &indexpb.Result{Status: indexpb.Status_UNKNOWN}, false) {
			c.dispatch(op)
		}
	}
	for _, ended := range emptied {
		ended.finish()
	}
}

// takeRedirectedOperations removes the operations that another store can serve, and the batches that this empties.
func (m *storeMonitor) takeRedirectedOperations() (redirected []*operation, emptied []*batch) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for pending := range m.batches {
		remainingCount := 0
		for i, op := range pending.operations {
			if op == nil {
				continue
			}
			leaderID := m.client.routes.find(op.key).GetLeaderNodeId()
			if leaderID == 0 || leaderID == m.nodeID {
				remainingCount++
				continue
			}
			redirected = append(redirected, op)
			pending.operations[i] = nil
		}
		if remainingCount == 0 {
			delete(m.batches, pending)
			emptied = append(emptied, pending)
		}
	}
	return redirected, emptied
}
