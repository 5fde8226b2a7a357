package maintenance

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/cluster"
)

const (
	// minReportedFailureCount consecutive rounds must fail, so that one election raises no finding.
	minReportedFailureCount = 2
	// minReportedFailureDuration applies to the jobs of a Runner, most of which fail while a node restarts.
	minReportedFailureDuration = 5 * time.Minute
	maxFailureLength           = 300
)

// JobFailures holds the errors of a node's jobs that keep failing, for its heartbeats.
type JobFailures struct {
	mutex        sync.Mutex
	descriptions map[string]string // By task.
}

// Monitor returns job, changed to record its consecutive failures as those of task. A nil f records nothing.
func (f *JobFailures) Monitor(task string, job func(context.Context) error) func(context.Context) error {
	return f.monitorFailures(task, 0, job)
}

// monitorFailures is Monitor for failures that last at least minDuration.
func (f *JobFailures) monitorFailures(task string, minDuration time.Duration, job func(context.Context) error) func(context.Context) error {
	if f == nil {
		return job
	}
	failureCount, successTime := 0, time.Now()
	return func(ctx context.Context) error {
		err := job(ctx)
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if err == nil || errors.Is(err, cluster.ErrDeletionsSuspended) { // A suspension has its own finding.
			failureCount, successTime = 0, time.Now()
			delete(f.descriptions, task)
		} else if failureCount++; failureCount >= minReportedFailureCount && time.Since(successTime) >= minDuration {
			if f.descriptions == nil {
				f.descriptions = map[string]string{}
			}
			firstLine, _, _ := strings.Cut(err.Error(), "\n")
			f.descriptions[task] = strings.ToValidUTF8(fmt.Sprintf("%s: %.*s", task, maxFailureLength, firstLine), "")
		}
		return err
	}
}

// List returns the task and the last error of each failing job, in sorted order.
func (f *JobFailures) List() []string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Sorted(maps.Values(f.descriptions))
}
