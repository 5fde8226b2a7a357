package index

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tristore/tristore/internal/flow"
	"github.com/tristore/tristore/internal/index/indexpb"
)

// operation is one mutation or read through all of its attempts, of which at most one is in flight.
// The hedges of a read are not attempts.
type operation struct {
	key        []byte
	mutation   *indexpb.Mutation // Nil for a read.
	read       *indexpb.Read
	onPeek     func(*indexpb.Object) // Ignores all calls but the first.
	completion *completion
	// lastRetryTime leaves a retry the time to be answered before the caller's deadline. It is zero
	// without a deadline.
	lastRetryTime time.Time
	destinationID atomic.Uint32 // Of the latest attempt.

	// The next fields belong to the queue, call or timer that holds the operation.
	hasSentPeek         bool
	redirectCount       int // Since the last backoff.
	backoffCount        int
	lookupCount         int // Of lookups that found no leader.
	timeoutCount        int
	localAttemptCount   int                          // Of attempts at a replica in this site that need not lead.
	hasNoLeader         bool                         // A lookup found no reachable leader.
	routeUpdateCount    uint64                       // Of the route cache, when the destination was chosen.
	queue               *flow.BatchQueue[*operation] // Of the latest attempt.
	queueTime, sendTime time.Time                    // When the operation entered and left that queue.
	firstRefusalTime    time.Time                    // Of the first OVERLOADED result of a mutation.
	needsAllCells       bool                         // The stores of the cached route do not know the key.
	needsDigest         bool                         // The result of the last attempt must have a digest.

	mutex       sync.Mutex
	isInFlight  bool
	isAbandoned bool
	isAmbiguous bool // An attempt has an unknown outcome.
	lastStatus  indexpb.Status
	result      *indexpb.Result
	failure     error // Why the operation has no final result.
}

// completion is what a caller waits on.
type completion struct {
	remainingCount atomic.Int32
	done           chan struct{}
}

// beginAttempt returns false if the caller no longer waits. It also refuses to repeat a refused
// mutation just before the deadline, which would turn a certain refusal into an unknown outcome.
func (op *operation) beginAttempt() bool {
	op.mutex.Lock()
	defer op.mutex.Unlock()
	isTooLate := op.mutation != nil && op.backoffCount > 0 && !op.isAmbiguous && !op.lastRetryTime.IsZero() && time.Now().After(op.lastRetryTime)
	op.isInFlight = !op.isAbandoned && !isTooLate
	return op.isInFlight
}

// endAttempt records the result of an attempt, and reports whether another one is needed.
// If isExpired is set, OVERLOADED is final.
func (op *operation) endAttempt(result *indexpb.Result, isExpired bool) (needsRetry bool) {
	op.mutex.Lock()
	defer op.mutex.Unlock()
	if op.isAbandoned {
		return false
	}
	op.isInFlight, op.lastStatus = false, result.Status
	switch result.Status {
	case indexpb.Status_UNKNOWN:
		op.isAmbiguous = true
		if op.mutation != nil {
			op.mutation.Ambiguous = true
		}
		return true
	case indexpb.Status_WRONG_OWNER:
		return true
	case indexpb.Status_OVERLOADED:
		if !isExpired {
			return true
		}
	}
	op.completeLocked(result)
	return false
}

// endHedge completes a read with result, if that is final and the first, and prevents further attempts.
func (op *operation) endHedge(result *indexpb.Result) {
	switch result.Status {
	case indexpb.Status_UNKNOWN, indexpb.Status_WRONG_OWNER, indexpb.Status_OVERLOADED:
		return
	}
	op.mutex.Lock()
	defer op.mutex.Unlock()
	if !op.isAbandoned && op.result == nil {
		op.isAbandoned = true
		op.completeLocked(result)
	}
}

func (op *operation) completeLocked(result *indexpb.Result) {
	op.result = result
	if op.completion.remainingCount.Add(-1) == 0 {
		close(op.completion.done)
	}
}

// abandon prevents further attempts. It returns false if the operation has a result.
func (op *operation) abandon() bool {
	op.mutex.Lock()
	defer op.mutex.Unlock()
	if op.result != nil {
		return false
	}
	op.isAbandoned, op.isAmbiguous = true, op.isAmbiguous || op.isInFlight
	return true
}

func (op *operation) isWaitedFor() bool {
	op.mutex.Lock()
	defer op.mutex.Unlock()
	return !op.isAbandoned
}
