package index

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/flow"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/replication/nodewitness"
	"github.com/tristore/tristore/internal/rpc"
)

// ClientConfig configures a Client.
type ClientConfig struct {
	Transport *rpc.Transport
	Source    cluster.Source
	// WriterID is random. No other Client, in this or any other process, ever uses it.
	WriterID uint64
	// IsSiteSilent, if set, reports that other traffic shows the loss of a site. It must not block.
	IsSiteSilent func(site int) bool
	// FindTimeEpoch, if set, returns the time epoch of a cluster time that this process has read.
	FindTimeEpoch func(timeMs int64) uint64
	// ReadMaxMeasuredMs, if set, returns a value that the measured time has not passed, or zero.
	ReadMaxMeasuredMs func() int64
	Registerer        prometheus.Registerer
	FaultHook         fault.Hook
	// Counters, if set, keeps the sync counters of the responses.
	Counters *nodewitness.CounterTable
	// Flow may be nil, for the default.
	Flow *flow.Policy
}

// Client is safe for concurrent use. Every call blocks, and retries until its context ends.
type Client struct {
	config               ClientConfig
	routes               routeCache
	routeLookup          routeLookup
	unreachableSince     sync.Map // The time.Time, by node ID, since which a leader has not answered directly.
	monitors             sync.Map // The *storeMonitor by node ID.
	limiters             sync.Map // The *rangeLimiter by rangeVersion.
	localStores          localStores
	hedges               hedgePolicy
	sequences            sequenceWindow
	metrics              clientMetrics
	fastestGet           atomic.Int64 // In nanoseconds; zero before the first Get.
	fastestRemoteCommit  atomic.Int64 // The same for the commits of leaders in other sites.
	lastRemoteCommit     atomic.Int64 // The latest of those.
	lastRemoteCommitTime atomic.Int64 // In Unix nanoseconds.
	subscriptions        subscriptionTable
	nodeCounts           atomic.Pointer[nodeCounts]
	lastCongestion       atomic.Pointer[time.Time]

	queueMutex sync.RWMutex
	queues     map[queueKey]*flow.BatchQueue[*operation]

	ctx    context.Context
	cancel context.CancelFunc
}

// Key names an object.
type Key struct {
	BucketID uint64
	Name     string
}

func (k Key) encode() []byte { return indexkey.Encode(k.BucketID, k.Name) }

// NewClient returns a client that has no goroutine or timer while it is idle.
func NewClient(config ClientConfig) *Client {
	config.Flow = config.Flow.OrDefault()
	c := &Client{config: config, metrics: newClientMetrics(config.Registerer), queues: make(map[queueKey]*flow.BatchQueue[*operation])}
	c.localStores.byNodeID = map[uint32]*storeHistory{}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.subscriptions.byNodeID = map[uint32]*followerSubscriptions{}
	return c
}

// Close ends the calls in progress as if their contexts had ended.
func (c *Client) Close() { c.cancel() }

// execute runs operations concurrently until each has a result. After an error, every operation is
// abandoned: it is not sent again, and its fields no longer change.
func (c *Client) execute(ctx context.Context, operations ...*operation) error {
	if len(operations) == 0 {
		return nil
	}
	if err := errors.Join(ctx.Err(), c.ctx.Err()); err != nil {
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	c.routes.resetAfterFork(c.config.Source.Map().Header.GetForkVersion())
	group := &completion{done: make(chan struct{})}
	group.remainingCount.Store(int32(len(operations)))
	var lastRetryTime time.Time
	if deadline, ok := ctx.Deadline(); ok {
		lastRetryTime = deadline.Add(-min(attemptTimeout, time.Until(deadline)/4))
	}
	for _, op := range operations {
		op.completion, op.result, op.lastRetryTime = group, nil, lastRetryTime
		c.dispatch(op)
	}
	cause := c.waitForResults(ctx, operations)
	if cause == nil {
		return nil
	}
	var err error
	for _, op := range operations {
		if !op.abandon() {
			continue
		}
		class := ErrUnavailable
		if op.lastStatus == indexpb.Status_OVERLOADED {
			class = ErrOverloaded
		}
		op.failure = fmt.Errorf("%w: key %s: %w", class, indexkey.Format(op.key), cause)
		err = cmp.Or(err, op.failure)
	}
	return err
}

// waitForResults waits for the completion that operations share, and meanwhile hedges a single read.
func (c *Client) waitForResults(ctx context.Context, operations []*operation) error {
	op := operations[0]
	var hedged *hedgedRead
	var hedgeTimeout <-chan time.Time
	if len(operations) == 1 && op.read.GetKind().AllowsFollower() {
		hedged = c.startHedgeTimer(op)
		hedgeTimeout = hedged.timer.C
		defer hedged.timer.Stop()
	}
	for {
		select {
		case <-op.completion.done:
			if hedged != nil {
				c.hedges.recordRead(op.classify(), time.Since(hedged.startTime))
			}
			return nil
		case <-hedgeTimeout:
			hedged.handleTimeout()
		case <-ctx.Done():
			return ctx.Err()
		case <-c.ctx.Done():
			return rpc.ErrClosed
		}
	}
}

// read runs one read.
func (c *Client) read(ctx context.Context, read *indexpb.Read) (*indexpb.Result, error) {
	op := &operation{key: read.Key, read: read}
	if err := c.execute(ctx, op); err != nil {
		return nil, err
	}
	return op.result, convertStatus(op.result.Status)
}

// executeCommand runs one idempotent mutation of a whole range.
func (c *Client) executeCommand(ctx context.Context, mutation *indexpb.Mutation) (*indexpb.Result, error) {
	op := &operation{key: mutation.Key, mutation: mutation}
	if err := c.execute(ctx, op); err != nil {
		return nil, err
	}
	return op.result, convertStatus(op.result.Status)
}

// commitMutation runs mutation under a new identity.
func (c *Client) commitMutation(ctx context.Context, key Key, epoch uint64, mutation *indexpb.Mutation) (*indexpb.Result, error) {
	op := c.beginMutation(key, epoch, mutation)
	c.executeMutations(ctx, op)
	return c.finishMutation(op)
}

// beginMutation gives mutation a new identity, which finishMutation releases.
func (c *Client) beginMutation(key Key, epoch uint64, mutation *indexpb.Mutation) *operation {
	mutation.Key, mutation.Epoch, mutation.Sequence = key.encode(), epoch, c.sequences.acquire()
	mutation.HasFinalTime = c.config.Source.Map().Supports(release.FinalTimes)
	if mutation.HasFinalTime {
		mutation.TimeEpoch = c.findTimeEpoch(mutation.ModifiedMs)
	}
	return &operation{key: mutation.Key, mutation: mutation}
}

// executeMutations runs mutations of one bucket concurrently, and repeats them together while the bucket is closing.
// It sets the failure of each operation that gets no final result.
func (c *Client) executeMutations(ctx context.Context, operations ...*operation) {
	err := c.execute(ctx, operations...)
	for waitCount := 1; ; waitCount++ {
		var delayed []*operation
		for _, op := range operations {
			switch {
			case op.result != nil && op.result.Status != indexpb.Status_BUCKET_CLOSING:
			case err != nil:
				op.failure = cmp.Or(op.failure, err)
			default:
				delayed = append(delayed, op)
			}
		}
		if len(delayed) == 0 {
			return
		}
		operations = delayed
		if err = c.waitForBucket(ctx, delayed, waitCount); err == nil {
			err = c.execute(ctx, operations...)
		}
	}
}

// finishMutation returns the outcome of op after executeMutations.
func (c *Client) finishMutation(op *operation) (*indexpb.Result, error) {
	mutation, err := op.mutation, op.failure
	c.sequences.release(mutation.Sequence)
	if err == nil {
		err = convertStatus(op.result.Status)
		switch op.result.Status {
		case indexpb.Status_BELOW_EPOCH_FLOOR, indexpb.Status_BELOW_WATERMARK, indexpb.Status_OVERLOADED, indexpb.Status_STORE_FULL:
			// These say nothing about earlier attempts.
		default:
			return op.result, err
		}
	}
	if op.isAmbiguous {
		// Wrapping err would let it match a value that promises that the mutation had no effect.
		return nil, fmt.Errorf("%w: %v of sequence %d: %s", ErrOutcomeUnknown, mutation.Kind, mutation.Sequence, err.Error())
	}
	return nil, err
}
