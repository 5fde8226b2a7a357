package index

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/flow"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/rpc"
)

const (
	// attemptTimeout exceeds the silence after which the transport reports a node as unreachable,
	// so the next attempt avoids it. It doubles with each timeout, so that a slow range still succeeds.
	attemptTimeout      = 1300 * time.Millisecond
	maxTimeoutDoublings = 3

	// The delay before an attempt is minBackoff, doubled up to backoffLevelCount-1 times.
	minBackoff        = 10 * time.Millisecond
	backoffLevelCount = 5
	// maxRedirects hints in a row are followed without a delay.
	maxRedirects = 3
)

// trafficClass separates operations that must not wait for each other's answers.
type trafficClass uint8

const (
	classMutation trafficClass = iota
	classGet
	classReferences
	classUnbatched
	classCount
)

func (op *operation) classify() trafficClass {
	switch {
	case op.mutation != nil && (op.mutation.Kind.HasIdentity() || op.mutation.Kind == indexpb.Mutation_ADVANCE_TIME):
		return classMutation
	case op.read.GetKind() == indexpb.Read_GET:
		return classGet
	case op.read.GetKind() == indexpb.Read_REFERENCES:
		return classReferences
	default:
		return classUnbatched
	}
}

type queueKey struct {
	nodeID      uint32
	class       trafficClass
	isLocalRead bool
}

// dispatch starts the next attempt of op, or a lookup of its leader, without blocking.
func (c *Client) dispatch(op *operation) {
	if c.sendToLocalReplica(op) {
		return
	}
	for _, request := range takePeeks(op) {
		c.peekBeforeLeaderRead(request)
	}
	if !c.sendToLeader(op) {
		c.lookUpRoute(op)
	}
}

// sendToLeader returns false if the leader of the range of op is unknown, or cannot be reached even through a relay.
func (c *Client) sendToLeader(op *operation) bool {
	op.routeUpdateCount = c.routes.updateCount.Load()
	nodeID := c.routes.find(op.key).GetLeaderNodeId()
	if nodeID == 0 || (!c.config.Transport.IsReachable(nodeID) && c.chooseRelay(nodeID, op.key) == 0) {
		return false
	}
	c.enqueue(queueKey{nodeID: nodeID, class: op.classify()}, op)
	return true
}

func (c *Client) enqueue(key queueKey, op *operation) {
	op.destinationID.Store(key.nodeID)
	if key.class == classUnbatched {
		c.sendQueuedBatch(key, []*operation{op}, func() bool { return false })
	} else {
		queue := c.findQueue(key)
		if op.queue != nil && op.queue != queue {
			queue.InheritWindow(op.queue)
		}
		op.queue, op.queueTime = queue, time.Now()
		queue.Add(op, op.estimateBytes())
	}
}

func (c *Client) sendQueuedBatch(key queueKey, operations []*operation, finish flow.Finish) {
	if key.isLocalRead {
		c.sendLocalBatch(key.nodeID, operations, finish)
	} else {
		c.sendBatch(key.nodeID, operations, finish)
	}
}

func (c *Client) findQueue(key queueKey) *flow.BatchQueue[*operation] {
	c.queueMutex.RLock()
	queue := c.queues[key]
	c.queueMutex.RUnlock()
	if queue != nil {
		return queue
	}
	c.queueMutex.Lock()
	defer c.queueMutex.Unlock()
	if c.queues[key] == nil {
		pacing := c.config.Flow.IndexBatches.Writes
		if key.class == classGet {
			pacing = c.config.Flow.IndexBatches.Reads
		}
		c.queues[key] = flow.NewBatchQueue(c.config.Flow, pacing, func(operations []*operation, finish flow.Finish) {
			c.sendQueuedBatch(key, operations, finish)
		}, c.countGateways)
	}
	return c.queues[key]
}

// reroute sends op to another node if the client has learned, while op was queued for nodeID, that
// this other node leads its range.
func (c *Client) reroute(op *operation, nodeID uint32) bool {
	return op.routeUpdateCount != c.routes.updateCount.Load() && c.routes.find(op.key).GetLeaderNodeId() != nodeID && c.sendToLeader(op)
}

// sendBatch sends operations, which are all mutations or all reads, in one request.
func (c *Client) sendBatch(nodeID uint32, operations []*operation, finish flow.Finish) {
	operations = slices.DeleteFunc(operations, func(op *operation) bool { return c.reroute(op, nodeID) || c.expireQueued(op) || !op.beginAttempt() })
	if len(operations) == 0 {
		finish()
		return
	}
	timeoutCount := 0
	for _, op := range operations {
		timeoutCount = max(timeoutCount, op.timeoutCount)
	}
	timeout := attemptTimeout << min(timeoutCount, maxTimeoutDoublings)
	destinationID, relayToID := nodeID, uint32(0)
	if !c.config.Transport.IsReachable(nodeID) {
		if relayID := c.chooseRelay(nodeID, operations[0].key); relayID != 0 {
			destinationID, relayToID = relayID, nodeID
		}
	}
	monitor := c.findMonitor(nodeID)
	key := queueKey{nodeID: nodeID, class: operations[0].classify()}
	sent := &batch{operations: operations, finish: finish, sendTime: time.Now()}
	handleResponse := func(response *indexpb.Response, _ rpc.Payload, err error) {
		if !monitor.removeBatch(sent, err == nil) {
			return
		}
		if err == nil && relayToID == 0 {
			c.unreachableSince.Delete(nodeID)
		}
		if response.GetCommitLatencyUs() > 0 && len(response.Routes) == 0 {
			c.recordCommit(nodeID, time.Since(sent.sendTime))
		}
		if err == nil {
			now := time.Now()
			for _, op := range sent.completed {
				c.recordQueueDelay(op, response, true, now)
			}
		}
		if key.class == classMutation {
			c.adjustWindow(key, sent, response)
		}
		c.handleResponse(nodeID, operations, response, err)
		if finish() {
			c.recordCongestion()
		}
	}
	c.subscribeToResults(nodeID, operations)
	monitor.addBatch(sent, func() { c.callStore(destinationID, relayToID, operations, timeout, handleResponse) })
}

func (c *Client) callStore(destinationID, relayToID uint32, operations []*operation, timeout time.Duration, handleResponse func(*indexpb.Response, rpc.Payload, error)) {
	if operations[0].mutation == nil {
		request := c.buildReadBatch(operations)
		request.RelayToNodeId = relayToID
		c.metrics.leaderReads.Add(float64(len(operations)))
		indexpb.ReadMethod.CallAsync(c.config.Transport, destinationID, rpc.LaneMetadata, request, rpc.Payload{}, timeout, handleResponse)
		return
	}
	request := &indexpb.WriterBatch{
		WriterId: c.config.WriterID, Watermark: c.sequences.getWatermark(), Mutations: make([]*indexpb.Mutation, len(operations)),
		RelayToNodeId: relayToID, FencedIncarnation: c.config.Source.Map().GetFencedIncarnation(),
	}
	for i, op := range operations {
		request.Mutations[i] = op.mutation
	}
	if c.config.Source.Map().Supports(release.CommandChecksums) {
		request.Checksums = make([]uint64, len(operations))
		for i, mutation := range request.Mutations {
			request.Checksums[i] = request.ComputeMutationChecksum(mutation)
			operations[i].needsDigest = !mutation.Kind.IsRangeChange()
		}
	}
	indexpb.MutateMethod.CallAsync(c.config.Transport, destinationID, rpc.LaneMetadata, request, rpc.Payload{}, timeout, handleResponse)
}

func (c *Client) buildReadBatch(operations []*operation) *indexpb.ReadBatch {
	clusterMap := c.config.Source.Map()
	request := &indexpb.ReadBatch{Reads: make([]*indexpb.Read, len(operations)), FencedIncarnation: clusterMap.GetFencedIncarnation()}
	request.NeedsDigests = clusterMap.Supports(release.CrossChecks)
	for i, op := range operations {
		request.Reads[i] = op.read
		op.needsDigest = request.NeedsDigests
	}
	return request
}

func (c *Client) handleResponse(nodeID uint32, operations []*operation, response *indexpb.Response, err error) {
	var failure *indexpb.Result
	switch {
	case err == nil && len(response.Results) == len(operations):
		c.recordStoreState(response)
		c.voidDamagedResults(operations, response.Results)
	case !errors.Is(err, rpc.ErrNotSent):
		failure = &indexpb.Result{Status: indexpb.Status_UNKNOWN}
	case errors.Is(err, rpc.ErrOverloaded):
		failure = &indexpb.Result{Status: indexpb.Status_OVERLOADED}
	default:
		failure = &indexpb.Result{Status: indexpb.Status_WRONG_OWNER}
	}
	var delayed []*operation
	now := time.Now()
	for i, op := range operations {
		if op == nil {
			continue
		}
		result := failure
		if result == nil {
			result = response.Results[i]
		}
		isExpired := false
		switch {
		case op.classify() != classMutation, result.Status == indexpb.Status_WRONG_OWNER:
		case result.Status == indexpb.Status_OVERLOADED:
			isExpired = c.recordRefusal(op, now)
		case failure == nil:
			c.recordQueueDelay(op, response, result.Status != indexpb.Status_UNKNOWN, now)
		}
		if !c.endAttempt(op, result, isExpired) {
			continue
		}
		if result.Status == indexpb.Status_UNKNOWN && (err == nil || errors.Is(err, context.DeadlineExceeded)) {
			op.timeoutCount++
		}
		if result.Status == indexpb.Status_OVERLOADED || !c.followRedirect(op, nodeID, result.Status, response) {
			delayed = append(delayed, op)
		}
	}
	c.retryAfterBackoff(delayed, func(op *operation) int { return op.backoffCount - op.lookupCount })
}

// recordStoreState takes the parts of response, which may be nil, that belong to no operation. It precedes every result.
func (c *Client) recordStoreState(response *indexpb.Response) {
	c.routes.update(response.GetRoutes())
	c.config.Counters.RecordCounters(response.GetSyncCounters())
}

// endAttempt records result, and reports whether op needs another attempt.
func (c *Client) endAttempt(op *operation, result *indexpb.Result, isExpired bool) (needsRetry bool) {
	if !op.endAttempt(result, isExpired) {
		return false
	}
	c.metrics.retries.WithLabelValues(result.Status.String()).Inc()
	if op.mutation != nil && result.Status != indexpb.Status_WRONG_OWNER {
		op.mutation.Retry = true
	}
	return true
}

// followRedirect learns from an attempt that nodeID did not serve, and starts the next one if there
// is a better destination.
func (c *Client) followRedirect(op *operation, nodeID uint32, status indexpb.Status, response *indexpb.Response) bool {
	c.routes.forgetLeader(op.key, nodeID)
	if op.redirectCount++; status != indexpb.Status_WRONG_OWNER || response == nil || op.redirectCount > maxRedirects {
		return false
	}
	if containsRoute(response.Routes, op.key) {
		return c.sendToLeader(op)
	}
	op.needsAllCells = true
	c.lookUpRoute(op)
	return true
}

// retryAfterBackoff uses one timer for the operations that have the same delay.
func (c *Client) retryAfterBackoff(operations []*operation, computeLevel func(*operation) int) {
	var levels [backoffLevelCount][]*operation
	for _, op := range operations {
		level := min(computeLevel(op), backoffLevelCount-1)
		levels[level] = append(levels[level], op)
		op.backoffCount, op.redirectCount = op.backoffCount+1, 0
		if op.mutation != nil && level > 0 {
			op.mutation.Retry = true
		}
	}
	for level, operations := range levels {
		if len(operations) == 0 {
			continue
		}
		backoff := minBackoff << level
		time.AfterFunc(backoff/2+rand.N(backoff/2), func() {
			for _, op := range operations {
				if op.isWaitedFor() {
					c.dispatch(op)
				}
			}
		})
	}
}
