package index

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tristore/tristore/internal/flow"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/rpc"
)

const (
	lookupTimeout = 500 * time.Millisecond
	maxLookupKeys = 256
	// lookupFanOut stores in different sites are asked, so that a silent store or site costs no timeout.
	lookupFanOut = 2
	// Every allCellsInterval-th lookup of an operation asks all cells, in case the range has left
	// the stores of the cached route.
	allCellsInterval = 8
	// lookupsPerBackoffLevel keeps the delay between lookups short for as long as an election takes.
	lookupsPerBackoffLevel = 4
)

// routeLookup holds the operations that wait for a route. The index stores know the routes:
// one lookup at a time asks them about the keys of all waiting operations.
type routeLookup struct {
	mutex     sync.Mutex
	waiting   []*operation
	isRunning bool
}

// lookUpRoute dispatches op after the next lookup.
func (c *Client) lookUpRoute(op *operation) {
	c.routeLookup.mutex.Lock()
	c.routeLookup.waiting = append(c.routeLookup.waiting, op)
	wasRunning := c.routeLookup.isRunning
	c.routeLookup.isRunning = true
	c.routeLookup.mutex.Unlock()
	if !wasRunning {
		c.startLookup()
	}
}

func (c *Client) startLookup() {
	c.routeLookup.mutex.Lock()
	operations := slices.DeleteFunc(c.routeLookup.waiting, func(op *operation) bool { return !op.isWaitedFor() })
	c.routeLookup.waiting, c.routeLookup.isRunning = nil, len(operations) > 0
	c.routeLookup.mutex.Unlock()
	if len(operations) == 0 {
		return
	}
	request, nodeIDs := c.buildLookup(operations)
	if len(nodeIDs) == 0 {
		c.finishLookup(operations, false)
		return
	}
	var isFinished atomic.Bool
	var replyCount atomic.Int32
	isResolved := make([]atomic.Bool, len(request.Keys))
	handleResponse := func(response *indexpb.Response, _ rpc.Payload, _ error) {
		routes := response.GetRoutes()
		c.routes.update(routes)
		for i, key := range request.Keys {
			if containsRoute(routes, key) {
				isResolved[i].Store(true)
			}
		}
		isLastReply, isComplete := int(replyCount.Add(1)) == len(nodeIDs), true
		for i := range isResolved {
			isComplete = isComplete && isResolved[i].Load()
		}
		if (isLastReply || isComplete) && !isFinished.Swap(true) {
			c.finishLookup(operations, isComplete)
		}
	}
	for _, nodeID := range nodeIDs {
		indexpb.LookupMethod.CallAsync(c.config.Transport, nodeID, rpc.LaneMetadata, request, rpc.Payload{}, lookupTimeout, handleResponse)
	}
}

// buildLookup returns a request for a sample of the operations' keys, and the stores to ask.
func (c *Client) buildLookup(operations []*operation) (request *indexpb.LookupRequest, nodeIDs []uint32) {
	request = new(indexpb.LookupRequest)
	needsAllCells := false
	for _, i := range rand.Perm(len(operations))[:min(len(operations), maxLookupKeys)] {
		op := operations[i]
		request.Keys = append(request.Keys, op.key)
		if route := c.routes.find(op.key); route == nil || !getRouteSpan(route).Contains(op.key) || op.needsAllCells || op.backoffCount%allCellsInterval == allCellsInterval-1 {
			needsAllCells, op.needsAllCells = true, false
		} else {
			nodeIDs = c.addLookupNodes(nodeIDs, route.NodeIds)
		}
	}
	if needsAllCells {
		request.IncludeFollowing = true
		for _, cell := range c.config.Source.Map().Cells {
			nodeIDs = c.addLookupNodes(nodeIDs, cell.NodeIds)
		}
	}
	return request, nodeIDs
}

// addLookupNodes adds live candidates to chosen until it has lookupFanOut of them in different sites.
func (c *Client) addLookupNodes(chosen, candidates []uint32) []uint32 {
	nodes := c.config.Source.Map().Nodes
	var sites []uint32
	for _, nodeID := range chosen {
		if slices.Contains(candidates, nodeID) {
			sites = append(sites, nodes[nodeID].GetSite())
		}
	}
	if len(sites) >= lookupFanOut {
		return chosen
	}
	// The map can be stale while control has no leader, so its result only orders the candidates.
	for _, includeDown := range []bool{false, true} {
		for _, i := range rand.Perm(len(candidates)) {
			nodeID, node := candidates[i], nodes[candidates[i]]
			if len(sites) < lookupFanOut && node.GetDown() == includeDown && !slices.Contains(sites, node.GetSite()) && c.config.Transport.IsReachable(nodeID) {
				chosen, sites = append(chosen, nodeID), append(sites, node.GetSite())
			}
		}
	}
	return chosen
}

// finishLookup widens the next lookup unless the stores that were asked knew every key.
func (c *Client) finishLookup(operations []*operation, isComplete bool) {
	operations = slices.DeleteFunc(operations, c.sendToLeader)
	for _, op := range operations {
		op.needsAllCells = op.needsAllCells || !isComplete
		op.lookupCount++
		op.hasNoLeader = true
	}
	c.retryAfterBackoff(operations, func(op *operation) int { return op.lookupCount / lookupsPerBackoffLevel })
	// All gateways look up at the same moments, and keep doing so while a range has no leader.
	pause := c.computeLeaderlessPause()
	if len(operations) == 0 {
		pause /= 4
	}
	time.AfterFunc(flow.AddJitter(pause), c.startLookup)
}

// computeLeaderlessPause returns the least time between this client's lookups of a missing leader.
func (c *Client) computeLeaderlessPause() time.Duration {
	return c.config.Flow.IndexBatches.ComputeFairInterval(c.countGateways()) / 2
}
