package index

import (
	"bytes"
	"sync/atomic"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/flow"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
)

const (
	// limiterIdleTimeout is how long the limiter of a range outlives its last mutation.
	limiterIdleTimeout = time.Minute
	// For recentOverloadPeriod after an overload, a range's limiter takes a new queue for its continuation.
	recentOverloadPeriod = 10 * time.Second
)

// rangeVersion identifies a range between two splits, each of which changes its load.
type rangeVersion struct{ rangeID, generation uint64 }

// rangeLimiter is the admission control of one range that has delayed a mutation.
type rangeLimiter struct {
	*flow.Limiter
	commitLatency commitLatencyFilter
	hasHotKey     atomic.Bool
	lastUseTime   atomic.Int64 // In Unix seconds.
}

// AdmitWrite returns a flow.Refusal if the range of key cannot take another mutation. A caller asks
// before it writes the data that the mutation will refer to.
func (c *Client) AdmitWrite(key Key) error {
	if key.BucketID == cluster.SystemBucketID {
		return nil
	}
	encoded := key.encode()
	limiter := c.findLimiter(c.findRangeVersion(encoded))
	if limiter == nil {
		return nil
	}
	// The range is shared equally between keys if one of them is hot, and otherwise between top-level prefixes.
	if length := bytes.IndexByte(indexkey.Name(encoded), '/'); !limiter.hasHotKey.Load() {
		encoded = encoded[:indexkey.BucketIDSize+max(length, 0)]
	}
	return limiter.Admit(time.Now(), flow.HashClient(encoded), 1)
}

func (c *Client) findRangeVersion(key []byte) rangeVersion {
	route := c.routes.find(key)
	return rangeVersion{route.GetRangeId(), route.GetGeneration()}
}

// findLimiter returns nil for a range that has delayed no mutation.
func (c *Client) findLimiter(version rangeVersion) *rangeLimiter {
	value, _ := c.limiters.Load(version)
	limiter, _ := value.(*rangeLimiter)
	return limiter
}

func (c *Client) addLimiter(version rangeVersion, now time.Time) *rangeLimiter {
	c.limiters.Range(func(other, limiter any) bool {
		if now.Sub(time.Unix(limiter.(*rangeLimiter).lastUseTime.Load(), 0)) > limiterIdleTimeout {
			c.limiters.Delete(other)
		}
		return true
	})
	limiter, _ := c.limiters.LoadOrStore(version, &rangeLimiter{Limiter: c.config.Flow.NewLimiter(c.config.Flow.IndexRange)})
	return limiter.(*rangeLimiter)
}

// recordQueueDelay reports an attempt that the range has committed or, unless isCommitted, has not committed in time.
// Attempts at stores that did not lead the range or did not answer are no queue delay, so a failover is no overload.
func (c *Client) recordQueueDelay(op *operation, response *indexpb.Response, isCommitted bool, now time.Time) {
	if kind := op.mutation.GetKind(); kind == indexpb.Mutation_ADVANCE_TIME || kind == indexpb.Mutation_CONFIRM_TIME { // No limiter admits them.
		return
	}
	policy := c.config.Flow
	version := c.findRangeVersion(op.key)
	var load *indexpb.RangeLoad
	for _, candidate := range response.Loads {
		if candidate.RangeId == version.rangeID {
			load = candidate
		}
	}
	commitLatency := time.Duration(response.CommitLatencyUs) * time.Microsecond
	limitDelay := time.Duration(load.GetLimitDelayUs()) * time.Microsecond
	if !op.firstRefusalTime.IsZero() {
		// The latency of a long last attempt can be constant.
		limitDelay += min(now.Sub(op.firstRefusalTime), op.sendTime.Sub(op.firstRefusalTime)+policy.IndexRange.TargetDelay)
	}

	limiter := c.findLimiter(version)
	if limiter == nil {
		if limitDelay <= policy.IndexRange.TargetDelay && commitLatency <= policy.IndexBatches.SlowLatency {
			return
		}
		limiter = c.addLimiter(version, now)
	}
	hasRecentOverload := now.Before(limiter.OverloadEndTime().Add(recentOverloadPeriod))
	delay := limitDelay + limiter.commitLatency.computeQueueDelay(policy, now, latencySample{
		commitLatency: commitLatency, attemptLatency: now.Sub(op.sendTime), isCommitted: isCommitted, hasRecentOverload: hasRecentOverload,
	})
	// A split may relieve the range, and a commit latency may turn out to be constant. A recent overload has waited for both.
	period := policy.Admission.SplitPeriod
	if hasRecentOverload || load.GetKeyPattern() != indexpb.RangeLoad_DIVISIBLE && limitDelay > policy.IndexRange.TargetDelay {
		period = policy.Admission.Period
	}
	limiter.lastUseTime.Store(now.Unix())
	limiter.hasHotKey.Store(load.GetKeyPattern() == indexpb.RangeLoad_SINGLE_KEY)
	limiter.SetPeriod(period)
	if isCommitted {
		limiter.RecordCompletion(1)
	}
	limiter.RecordDelay(now, min(delay, policy.IndexRange.DrainTime))
}

// recordRefusal notes that the range refused an attempt of op, and reports whether op must fail.
func (c *Client) recordRefusal(op *operation, now time.Time) (isExpired bool) {
	if op.firstRefusalTime.IsZero() {
		op.firstRefusalTime = now
	}
	limiter := c.findLimiter(c.findRangeVersion(op.key))
	if limiter == nil {
		return false
	}
	limiter.commitLatency.recordRefusal()
	return !op.mutation.Ambiguous && limiter.CheckWait(now, now.Sub(op.firstRefusalTime)) != nil
}

// expireQueued is called when op leaves its queue. It counts a long wait of a mutation for its store's window as a refusal,
// and reports whether that has ended op.
func (c *Client) expireQueued(op *operation) bool {
	op.sendTime = time.Now()
	if op.classify() != classMutation || op.sendTime.Sub(op.queueTime) <= c.config.Flow.IndexBatches.SlowLatency {
		return false
	}
	if op.firstRefusalTime.IsZero() {
		op.firstRefusalTime = op.queueTime
	}
	c.recordQueueDelay(op, &indexpb.Response{}, false, time.Now())
	return c.recordRefusal(op, time.Now()) && !op.endAttempt(&indexpb.Result{Status: indexpb.Status_OVERLOADED}, true)
}

func (op *operation) estimateBytes() int { return len(op.key) + len(op.mutation.GetRow()) }

// adjustWindow reports the outcome of a batch of mutations to its queue. response is nil if the call has failed.
func (c *Client) adjustWindow(key queueKey, sent *batch, response *indexpb.Response) {
	var succeededBytes, failedBytes int
	for _, op := range sent.completed {
		succeededBytes += op.estimateBytes()
	}
	for i, op := range sent.operations {
		switch results := response.GetResults(); {
		case op == nil, i < len(results) && results[i].Status == indexpb.Status_WRONG_OWNER:
		case i >= len(results) || results[i].Status == indexpb.Status_UNKNOWN || results[i].Status == indexpb.Status_OVERLOADED:
			failedBytes += op.estimateBytes()
		default:
			succeededBytes += op.estimateBytes()
		}
	}
	c.findQueue(key).AdjustWindow(sent.sendTime, succeededBytes, failedBytes)
}
