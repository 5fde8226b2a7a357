package drive

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/cluster"
)

const (
	maxClientOperations = 32
	// maxBackgroundOperations applies to each background queue of a drive without clients.
	maxBackgroundOperations = 4
	maxWaitingOperations    = 4096
	// activityWindow is how long a queue counts as active after its last operation.
	activityWindow = 100 * time.Millisecond
	// clientIdleTimeout is how long after a client operation each background queue runs only one operation,
	// so that the next client operation does not queue behind several at the device.
	clientIdleTimeout = 10 * time.Second
	// Repair may use spareTimePercent of the time without a client operation, averaged over utilizationPeriod.
	spareTimePercent  = 80
	utilizationPeriod = time.Second
	// Behind active repair, the operations of another queue start yieldFactor times their duration apart, or at their deadline.
	yieldFactor = 500
	// maxPause bounds the pause after an operation that took unusually long.
	maxPause              = 2 * time.Second
	slowOperationDuration = time.Second
)

// getWeight returns the mean number of running operations that the class may have for every hundred of the clients.
func (c Class) getWeight() int {
	return [classCount]int{
		ClassClient: 100, ClassRepairCritical: 60, ClassRepairUrgent: 30, ClassRepair: 15, ClassMove: 15, ClassRepack: 10, ClassScrub: 3,
	}[c]
}

// scheduler admits the I/O of one drive. Client operations never wait for other classes. While clients are active,
// the concurrency of a background class is its weight times theirs; a concurrency below one is one operation followed
// by a proportional pause. That guarantees it a share of any device at any load, without a model of the device's speed.
// Repair also gets most of the time that the clients leave. Without clients, a class is limited only by
// maxBackgroundOperations and by the byte rate in the cluster settings.
//
// The repair classes share one queue, ordered by deadline and so by margin. Each other class has its own, which
// yields almost entirely to repair.
type scheduler struct {
	source cluster.Source

	mutex  sync.Mutex
	queues [classCount]operationQueue // See findQueue.
	// clientUtilization is the recent share of time with a running client operation, as of utilizationTime.
	clientUtilization float64
	utilizationTime   time.Time
	// The last operations under each byte rate. All classes but scrubbing share one.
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

type operationQueue struct {
	runningCount int
	waiters      []*waiter // By deadline.
	// Of the last operation.
	startTime, finishTime time.Time
	duration              time.Duration
}

func (q *operationQueue) isActive(now time.Time) bool {
	return q.runningCount > 0 || len(q.waiters) > 0 || now.Sub(q.finishTime) < activityWindow
}

type waiter struct {
	class       Class
	deadline    time.Time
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

func (s *scheduler) findQueue(class Class) *operationQueue {
	if class.isRepair() {
		class = ClassRepair
	}
	return &s.queues[class]
}

// marginKey is the context key of a request's margin, as for Client.WithMargin.
type marginKey struct{}

// acquire waits until an operation may start. The caller must release the grant.
func (s *scheduler) acquire(ctx context.Context, class Class, byteCount int) (grant, error) {
	return s.acquireForRead(ctx, class, byteCount, 0)
}

// acquireForRead is acquire for an operation that cancelRead can identify by readID, unless that is zero.
func (s *scheduler) acquireForRead(ctx context.Context, class Class, byteCount int, readID uint64) (grant, error) {
	queue, now := s.findQueue(class), time.Now()
	s.mutex.Lock()
	err := s.failure
	if err == nil && len(queue.waiters) >= maxWaitingOperations {
		err = fmt.Errorf("%w: %d operations of class %v are waiting", ErrBusy, len(queue.waiters), class)
	}
	if err != nil || len(queue.waiters) == 0 && s.tryStartLocked(class, byteCount, now) == 0 {
		s.mutex.Unlock()
		return grant{class: class, startTime: now}, err
	}
	margin, _ := ctx.Value(marginKey{}).(uint32)
	self := &waiter{class: class, deadline: now.Add(class.computeTimeout(margin)), byteCount: byteCount, result: make(chan error, 1), readID: readID}
	index := len(queue.waiters)
	for index > 0 && queue.waiters[index-1].deadline.After(self.deadline) {
		index--
	}
	queue.waiters = slices.Insert(queue.waiters, index, self)
	s.dispatchLocked(now)
	s.mutex.Unlock()

	select {
	case err = <-self.result:
	case <-ctx.Done():
		s.mutex.Lock()
		if index := slices.Index(queue.waiters, self); index >= 0 {
			queue.waiters = slices.Delete(queue.waiters, index, index+1)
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
	for _, waiting := range s.findQueue(class).waiters {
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
	for class := range s.queues {
		s.queues[class].waiters = slices.DeleteFunc(s.queues[class].waiters, func(waiting *waiter) bool {
			if waiting.isCancelled {
				waiting.result <- ErrCancelled
			}
			return waiting.isCancelled
		})
	}
}

func (s *scheduler) release(finished grant) {
	queue, now := s.findQueue(finished.class), time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.updateUtilizationLocked(now)
	queue.runningCount--
	queue.duration = now.Sub(finished.startTime)
	if !finished.isRecoveryWrite {
		queue.finishTime = now
	}
	s.failCancelledWaitersLocked()
	s.finishedCount++
	s.finishedDuration += queue.duration
	s.dispatchLocked(now)
}

// updateUtilizationLocked precedes every change of the number of running client operations.
func (s *scheduler) updateUtilizationLocked(now time.Time) {
	if elapsed := now.Sub(s.utilizationTime); elapsed > 0 {
		busy := float64(min(s.queues[ClassClient].runningCount, 1))
		s.clientUtilization = busy + (s.clientUtilization-busy)*math.Exp(-float64(elapsed)/float64(utilizationPeriod))
		s.utilizationTime = now
	}
}

// computeConcurrencyPercentLocked returns the class's permitted concurrency beside clients, times 100.
func (s *scheduler) computeConcurrencyPercentLocked(class Class) int {
	percent := class.getWeight() * max(s.queues[ClassClient].runningCount, 1)
	if class.isRepair() {
		return max(percent, int(spareTimePercent*(1-s.clientUtilization)))
	}
	return percent
}

func (s *scheduler) hasRecentClientLocked(now time.Time) bool {
	return now.Sub(s.queues[ClassClient].finishTime) < clientIdleTimeout
}

// untilRelease is the delay of an operation that can start only after another one has finished.
const untilRelease = time.Duration(1<<63 - 1)

// tryStartLocked starts an operation and returns zero, or returns the delay until the next attempt.
func (s *scheduler) tryStartLocked(class Class, byteCount int, now time.Time) time.Duration {
	queue := s.findQueue(class)
	s.updateUtilizationLocked(now)
	if class == ClassClient {
		if queue.runningCount >= maxClientOperations {
			return untilRelease
		}
		queue.runningCount++
		return 0
	}
	settings := s.source.Map().Settings()
	last, bytesPerSecond := &s.lastRepair, settings.RepairBytesPerSecond
	if class == ClassScrub {
		last, bytesPerSecond = &s.lastScrub, settings.ScrubBytesPerSecond
	}
	rateTime := last.startTime.Add(time.Duration(uint64(last.byteCount) * uint64(time.Second) / max(bytesPerSecond, 1)))
	clients, maxRunningCount := &s.queues[ClassClient], maxBackgroundOperations
	percent := s.computeConcurrencyPercentLocked(class)
	var startTime time.Time
	switch {
	case !class.isRepair() && s.queues[ClassRepair].isActive(now):
		maxRunningCount = 1
		if len(queue.waiters) == 0 || now.Before(queue.waiters[0].deadline) {
			startTime = queue.startTime.Add(yieldFactor * queue.duration)
		}
	case clients.runningCount > 0 || s.hasRecentClientLocked(now):
		maxRunningCount = max(percent/100, 1)
	}
	pauseEnd := queue.finishTime.Add(min(queue.duration*time.Duration(100-percent)/time.Duration(percent), maxPause))
	if clients.isActive(now) && pauseEnd.After(startTime) {
		startTime = pauseEnd
	}
	switch {
	case queue.runningCount >= maxRunningCount:
		return untilRelease
	case now.Before(startTime):
		return min(startTime.Sub(now), activityWindow)
	case bytesPerSecond > 0 && now.Before(rateTime):
		return min(rateTime.Sub(now), time.Second) // The setting may change.
	}
	if bytesPerSecond > 0 {
		*last = ratedOperation{now, byteCount}
	}
	queue.runningCount++
	queue.startTime = now
	return 0
}

func (s *scheduler) dispatchLocked(now time.Time) {
	nextDelay := untilRelease
	for index := range s.queues {
		for queue := &s.queues[index]; len(queue.waiters) > 0; queue.waiters = queue.waiters[1:] {
			if delay := s.tryStartLocked(queue.waiters[0].class, queue.waiters[0].byteCount, now); delay > 0 {
				nextDelay = min(nextDelay, delay)
				break
			}
			queue.waiters[0].result <- nil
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
	return slices.ContainsFunc(s.queues[:], func(state operationQueue) bool { return state.runningCount > 0 })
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
	for class := range s.queues {
		for _, waiting := range s.queues[class].waiters {
			waiting.result <- failure
		}
		s.queues[class].waiters = nil
	}
}
