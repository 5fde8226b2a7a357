package index

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/rpc"
)

const (
	lookupTimeout = 500 * time.Millisecond
	maxLookupKeys = 256
	// lookupFanOut stores of each cell are asked, so that one that is paused costs no timeout.
	lookupFanOut = 2
)

// directory holds the operations that wait for a route. The index stores are the range directory:
// one lookup at a time asks every cell about the keys of all waiting operations.
type directory struct {
	mutex     sync.Mutex
	waiting   []*operation
	isRunning bool
}

// lookUpRoute dispatches op after the next lookup.
func (c *Client) lookUpRoute(op *operation) {
	c.directory.mutex.Lock()
	c.directory.waiting = append(c.directory.waiting, op)
	wasRunning := c.directory.isRunning
	c.directory.isRunning = true
	c.directory.mutex.Unlock()
	if !wasRunning {
		c.startLookup()
	}
}

func (c *Client) startLookup() {
	c.directory.mutex.Lock()
	operations := slices.DeleteFunc(c.directory.waiting, func(op *operation) bool { return !op.isWaitedFor() })
	c.directory.waiting, c.directory.isRunning = nil, len(operations) > 0
	c.directory.mutex.Unlock()
	if len(operations) == 0 {
		return
	}
	request := new(indexpb.LookupRequest)
	for _, op := range operations[:min(len(operations), maxLookupKeys)] {
		request.Keys = append(request.Keys, op.key)
	}
	var nodeIDs []uint32
	for _, cell := range c.config.Source.Map().Cells {
		for i := 0; i < lookupFanOut && len(cell.NodeIds) > 0; i++ {
			nodeIDs = append(nodeIDs, c.chooseLiveNode(cell.NodeIds))
		}
	}
	var isFinished atomic.Bool
	finish := func() {
		if !isFinished.Swap(true) {
			c.finishLookup(operations)
		}
	}
	if len(nodeIDs) == 0 {
		finish()
		return
	}
	var replyCount atomic.Int32
	isResolved := make([]atomic.Bool, len(request.Keys))
	handleResponse := func(response *indexpb.Response, _ rpc.Payload, _ error) {
		routes := response.GetRoutes()
		c.routes.update(routes)
		resolvedCount := 0
		for i, key := range request.Keys {
			if isResolved[i].Load() || containsRoute(routes, key) {
				isResolved[i].Store(true)
				resolvedCount++
			}
		}
		if int(replyCount.Add(1)) == len(nodeIDs) || resolvedCount == len(request.Keys) {
			finish()
		}
	}
	for _, nodeID := range nodeIDs {
		indexpb.LookupMethod.CallAsync(c.config.Transport, nodeID, rpc.LaneMetadata, request, rpc.Payload{}, lookupTimeout, handleResponse)
	}
}

func (c *Client) finishLookup(operations []*operation) {
	var unresolved []*operation
	for _, op := range operations {
		if c.routes.find(op.key) == nil {
			unresolved = append(unresolved, op)
		} else {
			c.dispatch(op)
		}
	}
	if len(unresolved) > 0 {
		c.retryAfterBackoff(unresolved, min(unresolved[0].backoffCount, backoffLevelCount-1))
	}
	c.startLookup()
}
