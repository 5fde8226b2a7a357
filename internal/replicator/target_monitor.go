package replicator

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tristore/tristore/internal/destination"
	"github.com/tristore/tristore/internal/jobs"
	"github.com/tristore/tristore/internal/timing"
)

const minCheckInterval = 100 * time.Millisecond

// targetCheck is a check of the target's versioning, repeated until it succeeds.
type targetCheck struct {
	done chan struct{}
	// hasFailed is final once done is closed.
	hasFailed bool
}

// targetMonitor follows the replacements of a task's destination, and tells an outage of the target from the errors of single keys.
type targetMonitor struct {
	source                   *replication
	reporter                 *jobs.Task
	checkRequests, readSlots chan struct{}
	hasStoredCorruption      atomic.Bool
	lastTransferTime         atomic.Pointer[time.Time]

	mutex       sync.Mutex
	target      *RemoteBucket
	destination destination.Destination
	// nextCheck has not begun. outage is nil, or a check in progress that has failed.
	nextCheck, outage *targetCheck
}

func newTargetMonitor(r *replication, task *jobs.Task) *targetMonitor {
	return &targetMonitor{
		source: r, reporter: task, checkRequests: make(chan struct{}, 1), readSlots: make(chan struct{}, maxReadsInFlight), nextCheck: &targetCheck{done: make(chan struct{})},
	}
}

// openTarget applies a replacement of the destination. One with another URL ends the job.
func (m *targetMonitor) openTarget() (*RemoteBucket, destination.Destination, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	bucket := m.source.bucket
	opened, err := m.source.Destinations.Open(destination.ParseARN(bucket.Replication.Role), bucket.Owner)
	switch {
	case err != nil:
	case formatTargetURL(opened.Destination, bucket) != m.source.targetURL:
		err = errors.New("the destination has a new URL")
	case m.target == nil || opened.Version != m.destination.Version:
		var target *RemoteBucket
		if target, err = m.source.newTarget(opened, bucket); err == nil {
			m.target, m.destination = target, opened
		}
	}
	return m.target, m.destination, err
}

func (m *targetMonitor) getWorker(ctx context.Context) (*worker, error) {
	target, opened, err := m.openTarget()
	if err == nil && target.traits.Load() == nil {
		err = target.checkVersioning(ctx)
	}
	if err != nil {
		return nil, err
	}
	return &worker{
		replication: m.source, task: m.reporter, target: target, traits: target.traits.Load(), destination: opened, hasStoredCorruption: &m.hasStoredCorruption,
		readSlots: m.readSlots, lastTransferTime: &m.lastTransferTime,
	}, nil
}

func (m *targetMonitor) checkTarget(ctx context.Context) error {
	target, _, err := m.openTarget()
	if err == nil {
		err = target.checkVersioning(ctx)
	}
	if err != nil {
		m.dropDeletedFailures(ctx)
	}
	return err
}

// dropDeletedFailures removes the keys without a version from the failure list, so that an outage keeps no erased name there.
func (m *targetMonitor) dropDeletedFailures(ctx context.Context) {
	for key := range m.reporter.ListFailures() {
		if firstKey, err := m.source.listSource(key, "", 1).peekKey(ctx); err != nil {
			return
		} else if firstKey != key {
			m.reporter.RemoveFailure(key)
		}
	}
}

// runChecks serves waitForCheck until ctx ends.
func (m *targetMonitor) runChecks(ctx context.Context) {
	for timing.Sleep(ctx, minCheckInterval) {
		select {
		case <-m.checkRequests:
		case <-ctx.Done():
			return
		}
		m.mutex.Lock()
		check := m.nextCheck
		m.nextCheck = &targetCheck{done: make(chan struct{})}
		m.mutex.Unlock()
		var backoff jobs.Backoff
		for err := m.checkTarget(ctx); err != nil && ctx.Err() == nil; err = m.checkTarget(ctx) {
			m.reporter.SetError(err)
			m.mutex.Lock()
			m.outage, check.hasFailed, m.nextCheck.hasFailed = check, true, true
			m.mutex.Unlock()
			backoff.Wait(ctx)
		}
		m.mutex.Lock()
		m.outage = nil
		m.mutex.Unlock()
		close(check.done)
	}
}

// waitForCheck returns once the target has answered a new check. isHealthy means that it has failed none meanwhile.
func (m *targetMonitor) waitForCheck(ctx context.Context) (isHealthy bool) {
	m.mutex.Lock()
	check := m.nextCheck
	m.mutex.Unlock()
	select {
	case m.checkRequests <- struct{}{}:
	default:
	}
	select {
	case <-check.done:
		return !check.hasFailed
	case <-ctx.Done():
		return false
	}
}

func (m *targetMonitor) waitForEndOfOutage(ctx context.Context) error {
	m.mutex.Lock()
	outage := m.outage
	m.mutex.Unlock()
	if outage != nil {
		select {
		case <-outage.done:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}
