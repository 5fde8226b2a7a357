package replicator

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/destination"
	"github.com/tristore/tristore/internal/jobs"
)

const (
	// maxKeysInFlight gives a task 1,000 keys per second if a PUT takes 64 ms.
	maxKeysInFlight = 64
	maxBatchSize    = 4000
	// maxConflicts bounds the immediate repetitions of a key.
	maxConflicts = 4
	// After maxKeyFailures, an error that may concern only its key moves that key to the failure list.
	maxKeyFailures = 6
	// After maxTargetFailures, any error of the target does. That takes two minutes of rounds in which the target answers the
	// check of its versioning, so an outage lists no key.
	maxTargetFailures    = 16
	failureRetryInterval = time.Minute
	// The delay of a recheck grows fourfold. The last exceeds the 15 minutes for which a target accepts the signature of a late request.
	firstRecheckDelay = 15 * time.Second
	lastRecheckDelay  = 16 * time.Minute
	maxRechecks       = 20_000
)

// rejectionCodes are the errors of a target that cannot store a version as it is.
var rejectionCodes = []string{
	"MetadataTooLarge", "KeyTooLongError", "InvalidTag", "EntityTooLarge", "InvalidObjectName", "XMinioInvalidObjectName", "XMinioInvalidResourceName",
}

func isRejected(err error) bool {
	return errors.Is(err, errCycle) || errors.Is(err, errSingleVersion) || slices.Contains(rejectionCodes, getRemoteError(err).code)
}

// worker synchronizes batches of keys for one task.
type worker struct {
	*replication
	task *jobs.Task
	// These two change only between the rounds of a batch.
	target      *RemoteBucket
	destination destination.Destination

	lastFailureRetry time.Time
	rechecks         map[string]recheck
}

// recheck schedules the verification of a key for which a request had an unknown outcome, and can therefore still undo a later one.
type recheck struct {
	failureTime time.Time
	delay       time.Duration
}

func (r *replication) newWorker(ctx context.Context, task *jobs.Task) (*worker, error) {
	w := &worker{replication: r, task: task, lastFailureRetry: time.Now(), rechecks: map[string]recheck{}}
	if err := w.refreshTarget(); err != nil {
		return nil, err
	}
	return w, w.target.checkVersioning(ctx)
}

// refreshTarget applies a replacement of the destination.
func (w *worker) refreshTarget() error {
	opened, err := w.Destinations.Open(destination.ParseARN(w.bucket.Replication.Role), w.bucket.Owner)
	switch {
	case err != nil || w.target != nil && opened.Version == w.destination.Version:
		return err
	case w.target != nil && opened.S3Url != w.destination.S3Url:
		return errors.New("the destination has a new URL")
	}
	target, opened, err := w.openTarget(w.bucket)
	if err == nil {
		w.target, w.destination = target, opened
	}
	return err
}

// synchronizeKeys retries until every key is synchronized or skipped, and fails only if ctx ends. hasUnlistedFailures means
// that it has skipped keys for which the failure list had no room.
func (w *worker) synchronizeKeys(ctx context.Context, pending []*keyWork) (hasUnlistedFailures bool, _ error) {
	var backoff jobs.Backoff
	for needsCheck := false; len(pending) > 0; needsCheck = true {
		err := w.refreshTarget()
		if err == nil && needsCheck {
			err = w.target.checkVersioning(ctx)
		}
		if err != nil {
			w.task.SetError(err)
		} else {
			result := w.runRound(ctx, pending)
			if len(result.remaining) < len(pending) {
				backoff = jobs.Backoff{}
			}
			pending, hasUnlistedFailures = result.remaining, hasUnlistedFailures || result.hasUnlistedFailures
		}
		if len(pending) > 0 && !backoff.Wait(ctx) {
			break
		}
	}
	if ctx.Err() == nil {
		w.task.SetError(nil)
	}
	return hasUnlistedFailures, ctx.Err()
}

type roundResult struct {
	remaining           []*keyWork
	hasUnlistedFailures bool
}

// runRound tries each key once, but starts no more after maxKeysInFlight failures. The keys that it has not tried come first in the next round.
func (w *worker) runRound(ctx context.Context, pending []*keyWork) (result roundResult) {
	listedFailures := w.task.ListFailures()
	var mutex sync.Mutex
	var failed []*keyWork
	var group errgroup.Group
	group.SetLimit(maxKeysInFlight)
	for _, work := range pending {
		mutex.Lock()
		isStopped := len(failed) >= maxKeysInFlight
		mutex.Unlock()
		if isStopped || ctx.Err() != nil {
			result.remaining = append(result.remaining, work)
			continue
		}
		group.Go(func() error {
			_, isListed := listedFailures[work.key]
			work.verifies = work.verifies || isListed
			err := w.synchronizeKey(ctx, work)
			for conflictCount := 1; isConflict(err) && conflictCount < maxConflicts; conflictCount++ {
				work.comparesAll = true
				err = w.synchronizeKey(ctx, work)
			}
			mutex.Lock()
			defer mutex.Unlock()
			work.failureCount++
			if _, hasRecheck := w.rechecks[work.key]; hasUnknownOutcome(err) && (hasRecheck || len(w.rechecks) < maxRechecks) {
				w.rechecks[work.key] = recheck{time.Now(), firstRecheckDelay}
			}
			switch {
			case err == nil:
				w.task.RemoveFailure(work.key)
			case isRejected(err):
				result.hasUnlistedFailures = !w.task.AddFailure(work.key, err) || result.hasUnlistedFailures
			case ctx.Err() == nil && isPersistentFailure(err, work.failureCount, isListed) && len(work.deletionTimes) == 0 && w.task.AddFailure(work.key, err):
			default:
				failed = append(failed, work)
				if ctx.Err() == nil {
					w.task.SetError(fmt.Errorf("key %.200q: %w", work.key, err))
				}
			}
			return nil
		})
	}
	_ = group.Wait() // No goroutine returns an error.
	result.remaining = append(result.remaining, failed...)
	return result
}

// isPersistentFailure reports whether err moves its key to the failure list, or keeps it there.
func isPersistentFailure(err error, failureCount int, isListed bool) bool {
	response, isRemote := errors.AsType[*remoteError](err)
	if errors.Is(err, errUnreadable) || isRemote && response.status/100 == 4 && response.status != http.StatusTooManyRequests {
		return isListed || failureCount >= maxKeyFailures
	}
	return isRemote && (isListed || failureCount >= maxTargetFailures)
}

// hasUnknownOutcome reports whether the target may still apply the request that failed with err.
func hasUnknownOutcome(err error) bool {
	response, isRemote := errors.AsType[*remoteError](err)
	return isRemote && response.status/100 != 4 && response.status != http.StatusServiceUnavailable && response.status != http.StatusNotImplemented
}

// retryFailures verifies the keys of the failure list and those of rechecks, if that is due.
func (w *worker) retryFailures(ctx context.Context) error {
	if time.Since(w.lastFailureRetry) < failureRetryInterval {
		return nil
	}
	var batch []*keyWork
	failures := w.task.ListFailures()
	for key := range failures {
		batch = append(batch, &keyWork{key: key})
	}
	for key, due := range w.rechecks {
		if _, isListed := failures[key]; isListed || time.Since(due.failureTime) < due.delay {
			continue
		}
		batch = append(batch, &keyWork{key: key, verifies: true})
		w.rechecks[key] = recheck{due.failureTime, 4 * due.delay}
		if due.delay >= lastRecheckDelay {
			delete(w.rechecks, key)
		}
	}
	_, err := w.synchronizeKeys(ctx, batch)
	w.lastFailureRetry = time.Now()
	return err
}
