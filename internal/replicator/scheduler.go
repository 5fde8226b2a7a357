package replicator

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/jobs"
	"github.com/tristore/tristore/internal/policy"
	"github.com/tristore/tristore/internal/timing"
)

const (
	// maxKeysInFlight gives a task 1,000 keys per second if a PUT takes 64 ms.
	maxKeysInFlight = 64
	// maxRetriesInFlight is a separate limit for keys that have failed, so that they delay no other.
	maxRetriesInFlight = 32
	// An attempt that has lasted for slowAttemptTime counts toward maxSlowKeys instead, if the target answers other requests and
	// the task has sent no content for that time. On a saturated link every attempt is slow, and more of them would only time out.
	slowAttemptTime = 2 * time.Second
	maxSlowKeys     = 1024
	// A task reads no more events or listings while it has maxActiveKeys.
	maxActiveKeys = 10_000
	// maxFailingKeys may stay active although they belong in the failure list. That leaves room for the others, also in a scan.
	maxFailingKeys = 500
	// A key moves to the failure list after maxRefusals errors that can concern only itself, or after maxFailingTime of any
	// errors. Only those count after which the target has answered the check of its versioning, so an outage lists no key.
	maxRefusals          = 6
	maxFailingTime       = 2 * time.Minute
	failureRetryInterval = time.Minute
	// The delay of a recheck grows fourfold. The last exceeds the 15 minutes for which a target accepts the signature of a late request.
	firstRecheckDelay = 15 * time.Second
	lastRecheckDelay  = 16 * time.Minute
	maxRechecks       = 20_000
	// bytesFailurePrefix begins the error of a listed key whose retries must compare all bytes, whichever task makes them.
	bytesFailurePrefix = "compare the bytes: "
)

// rejectionCodes are the errors of a target that cannot store a version as it is.
var rejectionCodes = []string{"MetadataTooLarge", "InvalidTag", "EntityTooLarge"}

func isRejected(err error) bool {
	return errors.Is(err, errCycle) || errors.Is(err, errSingleVersion) || errors.Is(err, policy.ErrDeniedToJob) ||
		isNameRefused(err) || slices.Contains(rejectionCodes, getRemoteError(err).code)
}

// isRefusal reports whether a repetition will probably fail as err did.
func isRefusal(err error) bool {
	status := getRemoteError(err).status
	return errors.Is(err, errUnreadable) || status/100 == 4 && status != http.StatusTooManyRequests
}

// batch is the keys of one call of submit. The mutex of its scheduler guards it until done is closed.
type batch struct {
	done         chan struct{}
	pendingCount int
	// failedKeys were skipped. hasUnlistedFailures means that the failure list had no room for one of them.
	failedKeys          map[string]bool
	hasUnlistedFailures bool
}

func (b *batch) isDone() bool {
	select {
	case <-b.done:
		return true
	default:
		return false
	}
}

// submission is work that waits for the next attempt of its key.
type submission struct {
	work    *keyWork
	batches []*batch
}

// recheck schedules the verification of a key for which a request had an unknown outcome, and can therefore still follow a later one.
type recheck struct {
	failureTime time.Time
	delay       time.Duration
}

// scheduler synchronizes the keys of one task. Each key has its own attempts, one at a time, so it delays no other key.
type scheduler struct {
	*replication
	*targetMonitor
	task                              *jobs.Task
	ctx                               context.Context
	cancel                            context.CancelFunc
	goroutines                        sync.WaitGroup
	firstSlots, retrySlots, slowSlots chan struct{}
	// keyFinished receives a value, unless it has one, whenever a key ends.
	keyFinished      chan struct{}
	lastFailureRetry time.Time

	mutex sync.Mutex
	// active has the keys in progress.
	active map[string]*submission
	// memories has those of the listed keys.
	memories map[string]keyMemory
	rechecks map[string]recheck
	// errorCount counts the keys and operations that are retried after an error.
	errorCount int
}

// startScheduler fails unless the target has versioning. The caller closes the scheduler.
func (r *replication) startScheduler(ctx context.Context, task *jobs.Task) (*scheduler, error) {
	s := &scheduler{
		replication: r, task: task, lastFailureRetry: time.Now(), keyFinished: make(chan struct{}, 1),
		firstSlots: make(chan struct{}, maxKeysInFlight), retrySlots: make(chan struct{}, maxRetriesInFlight), slowSlots: make(chan struct{}, maxSlowKeys),
		active: map[string]*submission{}, memories: map[string]keyMemory{}, rechecks: map[string]recheck{},
	}
	s.targetMonitor = newTargetMonitor(r, task)
	s.lastTransferTime.Store(new(time.Now()))
	if err := s.checkTarget(ctx); err != nil {
		return nil, err
	}
	s.ctx, s.cancel = context.WithCancel(ctx)
	s.goroutines.Go(func() { s.runChecks(s.ctx) })
	return s, nil
}

func (s *scheduler) close() {
	s.cancel()
	s.goroutines.Wait()
}

// submit starts works, and returns at once.
func (s *scheduler) submit(works []*keyWork) *batch {
	b, submitTime := &batch{done: make(chan struct{}), pendingCount: len(works)}, time.Now()
	if len(works) == 0 {
		close(b.done)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, work := range works {
		work.submitTime = submitTime
		waiting := s.active[work.key]
		if waiting == nil {
			waiting = &submission{}
			s.active[work.key] = waiting
			s.goroutines.Go(func() { s.runKey(work.key, waiting) })
		}
		if waiting.batches = append(waiting.batches, b); waiting.work == nil {
			waiting.work = work
		} else {
			waiting.work.addRequirements(work)
		}
	}
	return b
}

// waitForCapacity returns once the target answers, and the task may submit more keys.
func (s *scheduler) waitForCapacity() error {
	for s.countActiveKeys() >= maxActiveKeys {
		select {
		case <-s.keyFinished:
		case <-s.ctx.Done():
			return s.ctx.Err()
		}
	}
	return s.waitForEndOfOutage(s.ctx)
}

func (s *scheduler) countActiveKeys() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.active)
}

// hashActiveKeys returns false if there are more than limit.
func (s *scheduler) hashActiveKeys(limit int) (hashes []uint32, isComplete bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.active) > limit {
		return nil, false
	}
	for key := range s.active {
		hashes = append(hashes, hashKey(key))
	}
	slices.Sort(hashes)
	return hashes, true
}

// retryOperation repeats an operation of the task itself. Returning its error would cancel the copies in progress.
// It fails only if the task ends or the feed's cursor is lost.
func (s *scheduler) retryOperation(operation func() error) error {
	var backoff jobs.Backoff
	for hasFailed := false; ; hasFailed = true {
		err := operation()
		if err == nil || isCursorLost(err) || s.ctx.Err() != nil {
			return err
		}
		if !hasFailed {
			s.addErrorCount(1)
			defer s.addErrorCount(-1)
		}
		s.task.SetError(err)
		backoff.Wait(s.ctx)
	}
}

func (s *scheduler) countErrors() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.errorCount
}

func (s *scheduler) addErrorCount(delta int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.errorCount += delta; s.errorCount == 0 && s.ctx.Err() == nil {
		s.task.SetError(nil)
	}
}

// runKey ends once waiting is empty.
func (s *scheduler) runKey(key string, waiting *submission) {
	for isFinished := false; !isFinished; {
		attempts := keyAttempts{scheduler: s, waiting: waiting}
		isListed, err := attempts.run(key)
		if s.ctx.Err() != nil {
			return
		}
		s.mutex.Lock()
		if delete(s.memories, key); isListed {
			s.memories[key] = attempts.work.keyMemory
		}
		for _, b := range attempts.batches {
			if err != nil {
				if b.failedKeys == nil {
					b.failedKeys = map[string]bool{}
				}
				b.failedKeys[key], b.hasUnlistedFailures = true, b.hasUnlistedFailures || !isListed
			}
			if b.pendingCount--; b.pendingCount == 0 {
				close(b.done)
			}
		}
		if isFinished = waiting.work == nil; isFinished {
			delete(s.active, key)
		}
		s.mutex.Unlock()
	}
	select {
	case s.keyFinished <- struct{}{}:
	default:
	}
}

// keyAttempts lasts until a key is synchronized or skipped.
type keyAttempts struct {
	*scheduler
	waiting *submission
	submission
}

// run returns the error of a skipped key, and whether the failure list has it.
func (a *keyAttempts) run(key string) (isListed bool, _ error) {
	var backoff jobs.Backoff
	var failingTime time.Duration
	listedError := a.task.GetFailure(key)
	for failureCount, lastTime := 0, (time.Time{}); ; {
		startTime, err := a.runAttempt(key, listedError)
		if a.ctx.Err() != nil {
			return false, a.ctx.Err()
		}
		if err == nil {
			a.task.RemoveFailure(key)
			return false, nil
		}
		if hasUnknownOutcome(err) {
			a.addRecheck(key)
		}
		isPermanent := isRejected(err) || errors.Is(err, errIrreparable)
		if !isPermanent && listedError == "" {
			if lastTime.IsZero() {
				lastTime = startTime
				a.addErrorCount(1)
				defer a.addErrorCount(-1)
			}
			a.task.SetError(fmt.Errorf("key %.200q: %w", key, err))
			if a.waitForCheck(a.ctx) {
				failureCount, failingTime = failureCount+1, failingTime+time.Since(lastTime)
			}
			lastTime, isPermanent = time.Now(), isRefusal(err) && failureCount >= maxRefusals
		}
		if listedError != "" && !isPermanent && !isRefusal(err) {
			a.addErrorCount(1) // An outage sets the task's error.
			a.waitForCheck(a.ctx)
			a.addErrorCount(-1)
		}
		if isPermanent || listedError != "" || failingTime >= maxFailingTime {
			// A key without room in the list costs a scan. One that may recover continues instead, unless too many do.
			if isListed = a.listFailure(err, listedError == ""); isListed || isPermanent && !errors.Is(err, errUnreadable) || a.countErrors() > maxFailingKeys {
				return isListed, err
			}
		}
		backoff.Wait(a.ctx)
	}
}

// runAttempt includes the work that was submitted since the last attempt. It returns the time at which it got its slot.
func (a *keyAttempts) runAttempt(key, listedError string) (startTime time.Time, err error) {
	slots := a.firstSlots
	if a.work != nil || listedError != "" {
		slots = a.retrySlots
	}
	select {
	case slots <- struct{}{}:
		defer a.watchSlot(slots)()
	case <-a.ctx.Done():
		return startTime, a.ctx.Err()
	}
	if err := a.waitForEndOfOutage(a.ctx); err != nil {
		return startTime, err
	}
	a.mutex.Lock()
	if a.work == nil {
		a.work = a.waiting.work
		a.work.keyMemory = a.memories[key]
	} else if a.waiting.work != nil {
		a.work.addRequirements(a.waiting.work)
	}
	a.batches = append(a.batches, a.waiting.batches...)
	*a.waiting = submission{}
	a.mutex.Unlock()
	if listedError != "" && len(a.work.deletions) == 0 {
		a.work.addRequirements(&keyWork{verifies: true, comparesBytes: strings.HasPrefix(listedError, bytesFailurePrefix)})
	}
	startTime = time.Now()
	w, err := a.getWorker(a.ctx)
	if err == nil {
		err = w.synchronizeKey(a.ctx, a.work)
	}
	a.work.hasFailed = err != nil
	return startTime, err
}

func (s *scheduler) isIdle() bool { return time.Since(*s.lastTransferTime.Load()) >= slowAttemptTime }

// watchSlot exchanges an attempt's slot in slots for one of slowSlots once the attempt is slow. release frees the one that it has.
func (s *scheduler) watchSlot(slots chan struct{}) (release func()) {
	ctx, cancel := context.WithCancel(s.ctx)
	heldSlots := make(chan chan struct{}, 1)
	timer := time.AfterFunc(slowAttemptTime, func() {
		for isIdle := false; !isIdle && ctx.Err() == nil; {
			if isIdle = s.isIdle(); isIdle {
				s.waitForCheck(ctx)
				isIdle = s.isIdle()
			} else {
				timing.Sleep(ctx, slowAttemptTime/2)
			}
		}
		select {
		case s.slowSlots <- struct{}{}:
			<-slots
			heldSlots <- s.slowSlots
		case <-ctx.Done():
			heldSlots <- slots
		}
	})
	return func() {
		if cancel(); timer.Stop() {
			heldSlots <- slots
		}
		<-<-heldSlots
	}
}

func (a *keyAttempts) listFailure(err error, isNew bool) (isListed bool) {
	if a.work.comparesBytes {
		err = fmt.Errorf("%s%w", bytesFailurePrefix, err)
	}
	if isListed = a.task.AddFailure(a.work.key, err); isListed && isNew {
		_ = a.task.Save(a.ctx) // The successor of a scan reads the list. The periodic save repeats this one.
	}
	return isListed
}

func (s *scheduler) addRecheck(key string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, hasRecheck := s.rechecks[key]; hasRecheck || len(s.rechecks) < maxRechecks {
		s.rechecks[key] = recheck{time.Now(), firstRecheckDelay}
	}
}

// retryFailures starts to verify the keys of the failure list and those of rechecks, if that is due. isExcluded may be nil.
func (s *scheduler) retryFailures(isExcluded func(key string) bool) *batch {
	if time.Since(s.lastFailureRetry) < failureRetryInterval {
		return s.submit(nil)
	}
	s.lastFailureRetry = time.Now()
	var works []*keyWork
	failures := s.task.ListFailures()
	s.mutex.Lock()
	for key := range failures {
		if s.active[key] == nil && (isExcluded == nil || !isExcluded(key)) {
			works = append(works, &keyWork{key: key})
		}
	}
	for key, due := range s.rechecks {
		if _, isListed := failures[key]; isListed || s.active[key] != nil || time.Since(due.failureTime) < due.delay {
			continue
		}
		works = append(works, &keyWork{key: key, verifies: true})
		s.rechecks[key] = recheck{due.failureTime, 4 * due.delay}
		if due.delay >= lastRecheckDelay {
			delete(s.rechecks, key)
		}
	}
	s.mutex.Unlock()
	return s.submit(works)
}
