package drive

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/cluster"
)

const (
	maxClientOperations = 32
	// maxBackgroundOperations applies to each background class while no higher class is active.
	maxBackgroundOperations = 4
	maxWaitingOperations    = 4096
	// activityWindow is how long a class counts as active after its last operation.
	activityWindow = 100 * time.Millisecond
	// clientIdleTimeout is how long after a client operation the repair classes together, and each lower class, run only
	// one operation each, so that the next client operation does not queue behind several at the device.
	clientIdleTimeout = 10 * time.Second
	// maxPause bounds the pause after an operation that took unusually long.
	maxPause              = 2 * time.Second
	slowOperationDuration = time.Second
)

// getWeight returns the mean number of running operations that the class may have for every hundred
// of the higher classes.
func (c Class) getWeight() int {
	return [classCount]int{ClassClient: 100, ClassRepairCritical: 60, ClassRepairUrgent: 30, ClassRepair: 15, ClassScrub: 3, ClassRepack: 10}[c]
}

// scheduler admits the I/O of one drive. Client operations never wait for other classes. While a higher
// class is active, the concurrency of a background class is its weight times that of the higher
// classes; a concurrency below one is one operation followed by a proportional pause. That gives it a
// fixed share of any device at any load, without a model of the device's speed. Otherwise it is limited
// only by maxBackgroundOperations and by the byte rate in the cluster settings.
type scheduler struct {
	source cluster.Source

	mutex   sync.Mutex
	classes [classCount]classState
	// The last operations under each byte rate. Repair and repacking share one.
	lastRepair, lastScrub ratedOperation
	timer                 *time.Timer
	failure               error
	hasCancelledWaiter    bool
	// The operations that finished since the last checkProgress, and their total duration.
	finishedCount    int
	finishedDuration time.Duration
}

// ratedOperation delays the next operation by its duration at the byte rate that is current then.
type ratedOperation struct {
	startTime time.Time
	byteCount int
}

type classState struct {
	runningCount int
	waiters      []*waiter
	finishTime   time.Time // Of the last operation.
	pauseEnd     time.Time
}

type waiter struct {
	byteCount   int
	result      chan error
	readID      uint64 // Zero if cancelRead does not apply.
	isCancelled bool
}

// grant is the permission for one operation.
type grant struct {
	class     Class
	startTime time.Time
	// isRecoveryWrite marks a write of a recovery point. It has the client class, but does not show that there are clients.
	isRecoveryWrite bool
}

func newScheduler(source cluster.Source) *scheduler { return &scheduler{source: source} }

// acquire waits until an operation may start. The caller must release the grant.
func (s *scheduler) acquire(ctx context.Context, class Class, byteCount int) (grant, error) {
	return s.acquireForRead(ctx, class, byteCount, 0)
}

// acquireForRead is acquire for an operation that cancelRead can identify by readID, unless that is zero.
func (s *scheduler) acquireForRead(ctx context.Context, class Class, byteCount int, readID uint64) (grant, error) {
	state, now := &s.classes[class], time.Now()
	s.mutex.Lock()
	err := s.failure
	if err == nil && len(state.waiters) >= maxWaitingOperations {
		err = fmt.Errorf("%w: %d operations of class %v are waiting", ErrBusy, len(state.waiters), class)
	}
	if err != nil || len(state.waiters) == 0 && s.tryStartLocked(class, byteCount, now) == 0 {
		s.mutex.Unlock()
		return grant{class: class, startTime: now}, err
	}
	self := &waiter{byteCount: byteCount, result: make(chan error, 1), readID: readID}
	state.waiters = append(state.waiters, self)
	s.dispatchLocked(now)
	s.mutex.Unlock()

	select {
	case err = <-self.result:
	case <-ctx.Done():
		s.mutex.Lock()
		if index := slices.Index(state.waiters, self); index >= 0 {
			state.waiters = slices.Delete(state.waiters, index, index+1)
			self.result <- ctx.Err()
		}
		s.mutex.Unlock()
		err = <-self.result
	}
	return grant{class: class, startTime: time.Now()}, err
}

// cancelRead makes a waiting read fail with ErrCancelled when the drive next finishes an operation. It does not fail at once,
// because its sender recognizes a stalled drive by the requests that stay unanswered.
func (s *scheduler) cancelRead(class Class, readID uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, waiting := range s.classes[class].waiters {
		if readID != 0 && waiting.readID == readID {
			waiting.isCancelled, s.hasCancelledWaiter = true, true
			return
		}
	}
}

func (s *scheduler) failCancelledWaitersLocked() {
	if !s.hasCancelledWaiter {
		return
	}
	s.hasCancelledWaiter = false
	for class := range s.classes {
		s.classes[class].waiters = slices.DeleteFunc(s.classes[class].waiters, func(waiting *waiter) bool {
			if waiting.isCancelled {
				waiting.result <- ErrCancelled
			}
			return waiting.isCancelled
		})
	}
}

func (s *scheduler) release(finished grant) {
	state, now := &s.classes[finished.class], time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state.runningCount--
	if !finished.isRecoveryWrite {
		state.finishTime = now
	}
	s.failCancelledWaitersLocked()
	s.finishedCount++
	s.finishedDuration += now.Sub(finished.startTime)
	percent := time.Duration(s.computeConcurrencyPercentLocked(finished.class))
	state.pauseEnd = now.Add(min(now.Sub(finished.startTime)*(100-percent)/percent, maxPause))
	s.dispatchLocked(now)
}

// computeConcurrencyPercentLocked returns the class's permitted concurrency under contention, times 100.
func (s *scheduler) computeConcurrencyPercentLocked(class Class) int {
	runningCount := 0
	for _, higher := range s.classes[:class] {
		runningCount += higher.runningCount
	}
	return class.getWeight() * max(runningCount, 1)
}

func (s *scheduler) hasRecentClientLocked(now time.Time) bool {
	return now.Sub(s.classes[ClassClient].finishTime) < clientIdleTimeout
}

// untilRelease is the delay of an operation that can start only after another one has finished.
const untilRelease = time.Duration(1<<63 - 1)

// tryStartLocked starts an operation and returns zero, or returns the delay until the next attempt.
func (s *scheduler) tryStartLocked(class Class, byteCount int, now time.Time) time.Duration {
	state := &s.classes[class]
	if class == ClassClient {
		if state.runningCount >= maxClientOperations {
			return untilRelease
		}
		state.runningCount++
		return 0
	}
	isContended := slices.ContainsFunc(s.classes[:class], func(higher classState) bool {
		return higher.runningCount > 0 || len(higher.waiters) > 0 || now.Sub(higher.finishTime) < activityWindow
	})
	settings := s.source.Map().Settings()
	last, bytesPerSecond := &s.lastRepair, settings.RepairBytesPerSecond
	if class == ClassScrub {
		last, bytesPerSecond = &s.lastScrub, settings.ScrubBytesPerSecond
	}
	rateTime := last.startTime.Add(time.Duration(uint64(last.byteCount) * uint64(time.Second) / max(bytesPerSecond, 1)))
	runningCount, maxRunningCount := state.runningCount, maxBackgroundOperations
	hasRecentClient := s.hasRecentClientLocked(now)
	if isContended || hasRecentClient {
		maxRunningCount = max(s.computeConcurrencyPercentLocked(class)/100, 1)
	}
	if hasRecentClient && class < ClassScrub {
		runningCount = s.classes[ClassRepairCritical].runningCount + s.classes[ClassRepairUrgent].runningCount + s.classes[ClassRepair].runningCount
	}
	switch {
	case runningCount >= maxRunningCount:
		return untilRelease
	case isContended && now.Before(state.pauseEnd):
		return min(state.pauseEnd.Sub(now), activityWindow)
	case bytesPerSecond > 0 && now.Before(rateTime):
		return min(rateTime.Sub(now), time.Second) // The setting may change.
	}
	if bytesPerSecond > 0 {
		*last = ratedOperation{now, byteCount}
	}
	state.runningCount++
	return 0
}

func (s *scheduler) dispatchLocked(now time.Time) {
	nextDelay := untilRelease
	for class := range classCount {
		for state := &s.classes[class]; len(state.waiters) > 0; state.waiters = state.waiters[1:] {
			if delay := s.tryStartLocked(class, state.waiters[0].byteCount, now); delay > 0 {
				nextDelay = min(nextDelay, delay)
				break
			}
			state.waiters[0].result <- nil
		}
	}
	switch {
	case nextDelay == untilRelease:
	case s.timer != nil:
		s.timer.Reset(nextDelay)
	default:
		s.timer = time.AfterFunc(nextDelay, func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.dispatchLocked(time.Now())
		})
	}
}

// checkProgress describes the time since its last call: isStalled if operations are running and none
// has finished, isSlow if that is so or their mean duration exceeds slowOperationDuration.
func (s *scheduler) checkProgress() (isStalled, isSlow bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isStalled = s.finishedCount == 0 && s.isBusyLocked()
	isSlow = isStalled || s.finishedDuration > time.Duration(s.finishedCount)*slowOperationDuration
	s.finishedCount, s.finishedDuration = 0, 0
	return isStalled, isSlow
}

func (s *scheduler) isBusyLocked() bool {
	return slices.ContainsFunc(s.classes[:], func(state classState) bool { return state.runningCount > 0 })
}

func (s *scheduler) isBusy() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isBusyLocked()
}

// close fails the waiting and all later operations with failure.
func (s *scheduler) close(failure error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.failure = failure
	if s.timer != nil {
		s.timer.Stop()
	}
	for class := range s.classes {
		for _, waiting := range s.classes[class].waiters {
			waiting.result <- failure
		}
		s.classes[class].waiters = nil
	}
}
