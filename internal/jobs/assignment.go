package jobs

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tristore/tristore/internal/jobs/jobspb"
	"github.com/tristore/tristore/internal/timing"
)

const (
	saveInterval = 10 * time.Second
	leaseTimeout = 3 * saveInterval
	minBackoff   = 250 * time.Millisecond
	maxBackoff   = 10 * time.Second
)

// Backoff spaces the attempts of a failing operation. The zero value starts at the shortest delay.
type Backoff struct{ delay time.Duration }

// Wait sleeps twice as long as its previous call, up to a limit. It returns false if ctx has ended.
func (b *Backoff) Wait(ctx context.Context) bool {
	b.delay = min(max(2*b.delay, minBackoff), maxBackoff)
	return timing.Sleep(ctx, b.delay)
}

// assignmentID identifies a gateway's role for a task.
type assignmentID struct {
	incarnation uint64
	jobID       string
	index       int
	isStandby   bool
}

// assignment claims and runs one task for as long as the map gives it to this gateway.
type assignment struct {
	assignmentID
	config *Config
	job    Job
	cancel context.CancelFunc
	// task is nil unless this gateway has the claim.
	task atomic.Pointer[Task]
	// idleReport describes the task while task is nil: it is finished, or the claim fails.
	idleReport atomic.Pointer[jobspb.TaskReport]
}

func (a *assignment) run(ctx context.Context) {
	key := formatTaskKey(a.incarnation, a.jobID, a.index)
	var backoff Backoff
	var lastETag string
	lastChangeTime := time.Now()
	for {
		record, etag, err := readRecord(ctx, a.config, key)
		if err == nil && etag != lastETag {
			lastETag, lastChangeTime = etag, time.Now()
		}
		switch {
		case err != nil:
		case record.Progress.IsFinished:
			a.idleReport.Store(&jobspb.TaskReport{Index: uint32(a.index), Attempt: record.Attempt, Progress: record.Progress})
			return
		case a.isStandby && time.Since(lastChangeTime) < leaseTimeout:
			if !timing.Sleep(ctx, saveInterval) {
				return
			}
			continue
		default:
			err = a.runAttempt(ctx, key, record, etag)
		}
		if err == nil {
			backoff = Backoff{}
		}
		a.reportClaimError(err)
		if !backoff.Wait(ctx) {
			return
		}
	}
}

func (a *assignment) reportClaimError(err error) {
	if a.isStandby {
		return
	}
	progress := &jobspb.Progress{}
	if previous := a.idleReport.Load(); previous != nil {
		progress = previous.Progress.CloneVT()
	}
	recordError(progress, err, a.config.Now())
	a.idleReport.Store(&jobspb.TaskReport{Index: uint32(a.index), Progress: progress})
}

// runAttempt returns an error if it cannot claim the task. Otherwise it returns once the task is finished or the claim is lost.
func (a *assignment) runAttempt(ctx context.Context, key string, record *jobspb.Record, etag string) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	task := &Task{Index: a.index, config: a.config, incarnation: a.incarnation, key: key, stop: stop, saveToken: make(chan struct{}, 1)}
	if err := task.claim(ctx, record, etag); err != nil {
		return err
	}
	a.task.Store(task)
	defer a.task.Store(nil)
	var saver sync.WaitGroup
	defer saver.Wait()
	saver.Go(func() {
		for timing.Sleep(ctx, saveInterval) {
			if err := task.Save(ctx); err != nil && ctx.Err() == nil {
				a.config.Logger.Warn("a job continues without storing its progress", "error", err)
			}
		}
	})
	if a.runUntilFinished(ctx, task) {
		task.SetError(nil)
		task.modifyProgress(func(progress *jobspb.Progress) { progress.IsFinished, progress.Phase = true, "" })
		for backoff := (Backoff{}); task.Save(ctx) != nil && backoff.Wait(ctx); {
		}
	}
	if !a.isStandby {
		a.idleReport.Store(&jobspb.TaskReport{Index: uint32(a.index), Progress: task.buildReport().Progress})
	}
	stop(nil)
	return nil
}

// runUntilFinished returns false if ctx ends first.
func (a *assignment) runUntilFinished(ctx context.Context, task *Task) bool {
	var backoff Backoff
	for {
		startTime := time.Now()
		err := a.job.Run(ctx, task)
		if err == nil || ctx.Err() != nil {
			return ctx.Err() == nil
		}
		a.config.Logger.Warn("a task has failed, and will be repeated", "kind", a.job.Kind, "bucket", a.job.Bucket, "task", a.index, "error", err)
		task.setError(err, true)
		if time.Since(startTime) > leaseTimeout {
			backoff = Backoff{}
		}
		if !backoff.Wait(ctx) {
			return false
		}
	}
}

// buildReport returns nil if the gateway knows nothing about the task.
func (a *assignment) buildReport() *jobspb.TaskReport {
	if task := a.task.Load(); task != nil {
		return task.buildReport()
	}
	return a.idleReport.Load()
}
