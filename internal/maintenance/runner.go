// Package maintenance holds what the periodic jobs of a storage node share: their schedule, the
// division of work among nodes, and the quarantine of shard files. The jobs are in its subpackages.
package maintenance

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/worker"
)

const (
	// CallTimeout bounds one call to control, the index or a drive.
	CallTimeout = 30 * time.Second
	// TaskTimeout bounds the work on one extent, group or bucket.
	TaskTimeout = 30 * time.Minute
)

// Clock provides the cluster time, which no single wall clock determines.
type Clock interface {
	// Now is the cluster time only once IsTimeKnown has returned true.
	Now() time.Time
	IsTimeKnown() bool
}

// Dependencies are those of every job.
type Dependencies struct {
	NodeID     uint32
	Source     cluster.Source
	Table      cluster.ExtentTable
	Index      *index.Client
	Clock      Clock
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	// JobFailures may be nil.
	JobFailures *JobFailures
	// MinFailureDuration, unless it is zero, replaces minReportedFailureDuration.
	MinFailureDuration time.Duration
}

// Runner runs the jobs of one node.
type Runner struct {
	Dependencies
	workers  *worker.Group
	failures prometheus.Counter
}

// NewRunner returns a runner without jobs.
func NewRunner(dependencies Dependencies) *Runner {
	r := &Runner{Dependencies: dependencies, workers: worker.NewGroup()}
	r.failures = r.NewCounter("failures_total", "Collection and audit tasks that failed.")
	return r
}

// Close stops the jobs and waits for them.
func (r *Runner) Close() { r.workers.Close() }

// NewCounter registers a counter of a job.
func (r *Runner) NewCounter(name, help string) prometheus.Counter {
	return promauto.With(r.Registerer).NewCounter(prometheus.CounterOpts{Namespace: "tristore", Subsystem: "gc", Name: name, Help: help})
}

// Schedule runs job once per collection interval, but never before the cluster time is known. Health reports a job
// that keeps failing.
func (r *Runner) Schedule(task string, job func(context.Context) error) {
	job = r.JobFailures.monitorFailures(task, cmp.Or(r.MinFailureDuration, minReportedFailureDuration), job)
	RepeatEachInterval(r.workers, r.Source, func(ctx context.Context) {
		if !r.Clock.IsTimeKnown() {
			return
		}
		err := job(ctx)
		if err != nil && ctx.Err() == nil && !errors.Is(err, cluster.ErrDeletionsSuspended) {
			r.failures.Inc()
			r.Logger.Warn("maintenance task failed and will be repeated", "task", task, "error", err)
		}
	})
}

// RepeatEachInterval runs job in workers once per collection interval of the map of source.
func RepeatEachInterval(workers *worker.Group, source cluster.Source, job func(context.Context)) {
	getInterval := func() time.Duration { return cluster.Duration(source.Map().Settings().CollectionIntervalMs) }
	workers.Repeat(func(ctx context.Context) bool { return worker.WaitForInterval(ctx, source.MapChanged, getInterval) }, job)
}

// CallWithTimeout runs call under CallTimeout.
func CallWithTimeout[T any](ctx context.Context, call func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	return call(ctx)
}
