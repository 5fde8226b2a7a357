// Package rangejob runs the jobs that visit every key. Each index store makes the passes over the ranges that it
// leads, so a job grows with the index, and depends on no single node.
//
// Invariants:
//  1. A completed pass is stored in its range, so a restart, a new leader or a split repeats only the running passes.
//     That needs neither control nor space on the data drives.
//  2. Leadership only divides the work. A pass reads and writes through the index client, and is safe on any node.
//  3. A late pass is found from the stored state, by another task than the one that runs the passes (I18).
package rangejob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/rangestate"
	"github.com/tristore/tristore/internal/maintenance"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/timing"
)

const (
	// MaxConcurrentPasses of one job run on a store, and each reads one key per KeyInterval at most. That is three
	// times the rate at which 36 stores cover 100 billion keys within PassDeadline; see journal/range-jobs.md.
	MaxConcurrentPasses = 4
	KeyInterval         = 20 * time.Microsecond
	// PassDeadline is the time after which a due pass is reported.
	PassDeadline = 12 * time.Hour
	// maxFailureCount failed passes end a round, because each can take a timeout, and only the end reports them.
	maxFailureCount = 16
)

// Store is the index store of a node.
type Store struct {
	*maintenance.Runner
	// GetHost returns nil while the store is closed.
	GetHost func() *replication.Host
}

// Range is a range that the store leads.
type Range struct {
	ID   uint64
	Span indexkey.Span
	// LastPass is nil if the job has completed none.
	LastPass *indexpb.CompletedPass
	// View may be stale, and is valid only during the call that receives it.
	View rangestate.View
}

// IsPeriodDue reports whether the phase that r has in every period has passed between its last pass and now.
func (r Range) IsPeriodDue(periodMs int64, now time.Time) bool {
	return r.LastPass == nil || maintenance.IsDue(r.ID, periodMs, r.LastPass.StartMs, now.UnixMilli())
}

// Pass is the work that is due in one range.
type Pass struct {
	// InputDigest is stored once Run has succeeded.
	InputDigest uint64
	// DueMs is the latest cluster time at which the pass can have become due, or zero if that is unknown.
	DueMs int64
	// Run returns ErrObsolete if a change of its inputs has ended it.
	Run func(context.Context) error
}

// ErrObsolete ends a pass without a failure. The next round plans another.
var ErrObsolete = errors.New("the inputs of the pass have changed")

// Planner returns the pass that is due in a range, or nil. It has no effects, and its calls are serial.
type Planner func(Range) (*Pass, error)

// Job is work on every range.
type Job struct {
	Kind indexpb.CompletedPass_Job
	// Task names the job in logs and findings.
	Task string
	// NewPlanner receives a cluster time that is confirmed, and may be old.
	NewPlanner func(now time.Time) Planner
}

// Start runs the due passes of job once per collection interval.
func (s Store) Start(job Job) {
	r := &jobRunner{Store: s, job: job, unstoredPasses: map[uint64]*indexpb.CompletedPass{}}
	scheduleWithConfirmedTime(s.Runner, job.Task, r.runDuePasses)
	scheduleWithConfirmedTime(s.Runner, job.Task+" in time", r.checkDeadlines)
}

// Pace waits until keyCount keys that were read from startTime on are within the rate of one pass.
func Pace(ctx context.Context, startTime time.Time, keyCount int) {
	timing.Sleep(ctx, time.Duration(keyCount)*KeyInterval-time.Since(startTime))
}

type jobRunner struct {
	Store
	job Job
	// firstDueTimes has, by range ID, the monotonic time since which checkDeadlines has found a pass due.
	firstDueTimes map[uint64]time.Time

	mutex sync.Mutex
	// unstoredPasses has, by range ID, those that were completed without release.RangeJobs.
	unstoredPasses map[uint64]*indexpb.CompletedPass
}

// listLedRanges returns their IDs in random order, so that neither failures nor restarts starve one.
func (r *jobRunner) listLedRanges() (rangeIDs []uint64) {
	if host := r.GetHost(); host != nil {
		for _, status := range host.ListReplicas() {
			if status.IsLeader {
				rangeIDs = append(rangeIDs, status.Descriptor.GroupId)
			}
		}
	}
	rand.Shuffle(len(rangeIDs), func(i, j int) { rangeIDs[i], rangeIDs[j] = rangeIDs[j], rangeIDs[i] })
	return rangeIDs
}

// planPass returns a nil pass unless the store still leads the range.
func (r *jobRunner) planPass(plan Planner, rangeID uint64) (led Range, pass *Pass, err error) {
	host := r.GetHost()
	if host == nil {
		return led, nil, nil
	}
	if status, _ := host.Status(rangeID); !status.IsLeader {
		return led, nil, nil
	}
	view, err := host.ReadLocal(rangeID)
	if _, isUnverified := errors.AsType[*replication.NotLeaderError](err); isUnverified || errors.Is(err, replication.ErrGroupNotFound) {
		return led, nil, nil
	} else if err != nil {
		return led, nil, err
	}
	defer view.Close()
	stored, err := rangestate.ReadCompletedPass(view, r.job.Kind)
	if err != nil {
		return led, nil, err
	}
	r.mutex.Lock()
	led = Range{ID: rangeID, Span: rangestate.GetSpan(view.Descriptor()), LastPass: cmp.Or(stored, r.unstoredPasses[rangeID]), View: view}
	r.mutex.Unlock()
	pass, err = plan(led)
	return led, pass, err
}

func (r *jobRunner) runDuePasses(ctx context.Context, now time.Time) error {
	plan := r.job.NewPlanner(now)
	rangeIDs := r.listLedRanges()
	var mutex sync.Mutex // Guards plan, rangeIDs and failures.
	var failures []error
	takePass := func(previousErr error) (led Range, pass *Pass) {
		mutex.Lock()
		defer mutex.Unlock()
		for err := previousErr; ; rangeIDs = rangeIDs[1:] {
			if err != nil {
				failures = append(failures, err)
			}
			if pass != nil || len(rangeIDs) == 0 || len(failures) >= maxFailureCount || ctx.Err() != nil {
				return led, pass
			}
			led, pass, err = r.planPass(plan, rangeIDs[0])
		}
	}
	var workers errgroup.Group
	for range MaxConcurrentPasses {
		workers.Go(func() error {
			for led, pass := takePass(nil); pass != nil; {
				led, pass = takePass(r.runPass(ctx, led, pass, now))
			}
			return nil
		})
	}
	_ = workers.Wait() // No worker returns an error.
	return cmp.Or(failures...)
}

func (r *jobRunner) runPass(ctx context.Context, led Range, pass *Pass, now time.Time) error {
	err := pass.Run(ctx)
	if err == nil {
		completed := &indexpb.CompletedPass{Job: r.job.Kind, InputDigest: pass.InputDigest, StartMs: now.UnixMilli()}
		if r.Source.Map().Supports(release.RangeJobs) {
			err = r.RecordPass(ctx, led.Span, completed)
		} else {
			r.mutex.Lock()
			r.unstoredPasses[led.ID] = completed
			r.mutex.Unlock()
		}
	}
	if err == nil || errors.Is(err, ErrObsolete) {
		return nil
	}
	return fmt.Errorf("range %016x: %w", led.ID, err)
}

// RecordPass stores a pass over span, which is or was a whole range. It needs release.RangeJobs.
func (s Store) RecordPass(ctx context.Context, span indexkey.Span, pass *indexpb.CompletedPass) error {
	ctx, cancel := context.WithTimeout(ctx, maintenance.CallTimeout)
	defer cancel()
	return s.Index.RecordPass(ctx, span.Start, pass)
}

// checkDeadlines returns an error if a pass has been due for longer than PassDeadline.
func (r *jobRunner) checkDeadlines(_ context.Context, now time.Time) error {
	plan := r.job.NewPlanner(now)
	firstDueTimes, lateCount := map[uint64]time.Time{}, 0
	for _, rangeID := range r.listLedRanges() {
		_, pass, _ := r.planPass(plan, rangeID) // runDuePasses reports the error.
		if pass == nil {
			continue
		}
		firstDueTimes[rangeID] = cmp.Or(r.firstDueTimes[rangeID], time.Now())
		if time.Since(firstDueTimes[rangeID]) > PassDeadline || pass.DueMs != 0 && cluster.Duration(now.UnixMilli()-pass.DueMs) > PassDeadline {
			lateCount++
		}
	}
	r.firstDueTimes = firstDueTimes
	if lateCount > 0 {
		return fmt.Errorf("the passes over %d ranges have been due for more than %v", lateCount, PassDeadline)
	}
	return nil
}
