package index

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/rpc"
)

const (
	// spanBatchSize is the number of ranges for which a store answers in one request.
	spanBatchSize = 128
	// A store's window of batches in flight grows by one with each batch that ends within targetSpanLatency, and
	// otherwise halves. The target is far below attemptTimeout, and bounds the queue in front of other requests.
	initialSpanWindow, maxSpanWindow = 2, 32
	targetSpanLatency                = 200 * time.Millisecond
)

// spanSender runs the operations of one call on many ranges. It sends each leader those of its ranges in batches, in
// their order. Otherwise they are ordinary operations: each has its own result and digest, and is repeated by itself.
type spanSender struct {
	client *Client
	ctx    context.Context // Its end abandons all operations.

	mutex  sync.Mutex
	queues map[uint32]*spanQueue // By the node ID of the leader, or 0 if that is unknown.
}

type spanQueue struct {
	leaderID              uint32
	pending               []*operation
	window, inFlightCount int
}

func (c *Client) newSpanSender(ctx context.Context) *spanSender {
	c.routes.resetAfterFork(c.config.Source.Map().Header.GetForkVersion())
	return &spanSender{client: c, ctx: ctx, queues: map[uint32]*spanQueue{}}
}

func newReadOperation(read *indexpb.Read) *operation { return &operation{key: read.Key, read: read} }

func newCommandOperation(kind indexpb.Mutation_Kind, key []byte, arguments *indexpb.Arguments) *operation {
	return &operation{key: key, mutation: &indexpb.Mutation{Kind: kind, Key: key, Arguments: arguments}}
}

// startOperations does not block. Each of operations is a read or an idempotent command.
func (s *spanSender) startOperations(operations []*operation) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, op := range operations {
		op.completion = &completion{done: make(chan struct{})}
		op.completion.remainingCount.Store(1)
		op.routeUpdateCount = s.client.routes.updateCount.Load()
		leaderID := s.client.routes.find(op.key).GetLeaderNodeId()
		if s.queues[leaderID] == nil {
			s.queues[leaderID] = &spanQueue{leaderID: leaderID, window: initialSpanWindow}
		}
		s.queues[leaderID].pending = append(s.queues[leaderID].pending, op)
	}
	for _, queue := range s.queues {
		s.fillWindowLocked(queue)
	}
}

func (s *spanSender) fillWindowLocked(queue *spanQueue) {
	for queue.inFlightCount < queue.window && len(queue.pending) > 0 && s.ctx.Err() == nil {
		// The reads that precede a deletion take another path in the store, so a batch has operations of one kind.
		first, count := queue.pending[0], 1
		for count < min(len(queue.pending), spanBatchSize) && hasSameKind(queue.pending[count], first) {
			count++
		}
		queue.inFlightCount++
		go s.runBatch(queue, queue.pending[:count])
		queue.pending = queue.pending[count:]
	}
}

func hasSameKind(a, b *operation) bool {
	return a.read.GetKind() == b.read.GetKind() && a.mutation.GetKind() == b.mutation.GetKind()
}

// runBatch keeps its slot in the window through the retries of operations.
func (s *spanSender) runBatch(queue *spanQueue, operations []*operation) {
	c, startTime := s.client, time.Now()
	if queue.leaderID != 0 && c.config.Transport.IsReachable(queue.leaderID) {
		c.sendBatch(queue.leaderID, slices.Clone(operations), func() bool { return false })
	} else {
		for _, op := range operations {
			c.dispatch(op)
		}
	}
	for _, op := range operations {
		_ = s.waitForResult(op, 0) // The caller of startOperations gets the same error.
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queue.inFlightCount--
	if time.Since(startTime) <= targetSpanLatency {
		queue.window = min(queue.window+1, maxSpanWindow)
	} else {
		queue.window = max(queue.window/2, initialSpanWindow)
	}
	s.fillWindowLocked(queue)
}

func (op *operation) hasResult() bool {
	select {
	case <-op.completion.done:
		return true
	default:
		return false
	}
}

// waitForResult returns the error of the result of op, or abandons op. A timeout of zero is unbounded.
func (s *spanSender) waitForResult(op *operation, timeout time.Duration) error {
	if !op.hasResult() {
		var expired <-chan time.Time
		if timeout > 0 {
			expired = time.After(timeout)
		}
		var cause error
		select {
		case <-op.completion.done:
		case <-expired:
			cause = context.DeadlineExceeded
		case <-s.ctx.Done():
			cause = s.ctx.Err()
		case <-s.client.ctx.Done():
			cause = rpc.ErrClosed
		}
		if cause != nil && op.abandon() {
			return fmt.Errorf("%w: key %s: %w", ErrUnavailable, indexkey.Format(op.key), cause)
		}
	}
	return convertStatus(op.result.Status)
}
