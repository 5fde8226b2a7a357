package jobs

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/jobs/jobspb"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/systembucket"
	"github.com/tristore/tristore/internal/timing"
	"github.com/tristore/tristore/internal/worker"
)

const (
	cleanupInterval = time.Hour
	cleanupTimeout  = 10 * time.Minute
	cleanupPageSize = 1000
)

// Config holds the dependencies of a Runner.
type Config struct {
	NodeID    uint32
	Source    cluster.Source
	Bucket    systembucket.Bucket
	Providers []Provider
	// Now returns the cluster time.
	Now    func() time.Time
	Logger *slog.Logger
}

// Runner runs the tasks that the map assigns to one gateway.
type Runner struct {
	config  Config
	workers *worker.Group

	mutex       sync.Mutex
	assignments map[assignmentID]*assignment
}

// Start returns a running Runner.
func Start(config Config) *Runner {
	r := &Runner{config: config, workers: worker.NewGroup(), assignments: map[assignmentID]*assignment{}}
	r.workers.Go(r.followMap)
	r.workers.Repeat(func(ctx context.Context) bool { return timing.Sleep(ctx, cleanupInterval) }, func(ctx context.Context) {
		if slices.Index(rankGateways(listLiveGateways(config.Source.Map()), keyPrefix), config.NodeID) != 0 {
			return
		}
		if err := r.DeleteObsoleteRecords(ctx); err != nil && ctx.Err() == nil {
			config.Logger.Warn("the records of former jobs remain until the next attempt", "error", err)
		}
	})
	return r
}

// Close stops all tasks. Their next attempts repeat the work since their last stored state.
func (r *Runner) Close() { r.workers.Close() }

func (r *Runner) followMap(ctx context.Context) {
	for {
		mapChanged := r.config.Source.MapChanged()
		r.updateAssignments(r.config.Source.Map())
		select {
		case <-mapChanged:
		case <-ctx.Done():
			return
		}
	}
}

func (r *Runner) listJobs(m *cluster.Map) (jobs []Job) {
	if m.Supports(release.SystemBucket) {
		for _, provide := range r.config.Providers {
			jobs = append(jobs, provide(m)...)
		}
	}
	return jobs
}

// listAssignedTasks returns the job of each task for which this gateway is the primary or the standby.
func (r *Runner) listAssignedTasks(m *cluster.Map) map[assignmentID]Job {
	jobs := r.listJobs(m)
	if len(jobs) == 0 {
		return nil
	}
	assigned := map[assignmentID]Job{}
	gateways := listLiveGateways(m)
	for _, job := range jobs {
		position := slices.Index(rankGateways(gateways, job.ID), r.config.NodeID)
		for index := 0; index < job.TaskCount && position >= 0; index++ {
			isPrimary, isStandby := index%len(gateways) == position, (index+1)%len(gateways) == position
			if isPrimary || isStandby {
				assigned[assignmentID{m.Header.RecoveryIncarnation, job.ID, index, !isPrimary}] = job
			}
		}
	}
	return assigned
}

func (r *Runner) updateAssignments(m *cluster.Map) {
	assigned := r.listAssignedTasks(m)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for id, current := range r.assignments {
		if _, isAssigned := assigned[id]; !isAssigned {
			current.cancel()
			delete(r.assignments, id)
		}
	}
	for id, job := range assigned {
		if r.assignments[id] != nil {
			continue
		}
		removal, cancel := context.WithCancel(context.Background())
		added := &assignment{assignmentID: id, config: &r.config, job: job, cancel: cancel}
		r.assignments[id] = added
		r.workers.Go(func(ctx context.Context) {
			defer context.AfterFunc(ctx, cancel)()
			added.run(removal)
		})
	}
}

// Report returns the tasks of this gateway. A nil Runner has none.
func (r *Runner) Report() *jobspb.Report {
	report := &jobspb.Report{}
	if r == nil {
		return report
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	reportsByID := map[string]*jobspb.JobReport{}
	for _, current := range r.assignments {
		job := current.job
		if reportsByID[job.ID] == nil {
			reportsByID[job.ID] = &jobspb.JobReport{
				Id: job.ID, Kind: job.Kind, Bucket: job.Bucket, Name: job.Name, TaskCount: uint32(job.TaskCount), MaxLagMs: job.MaxLag.Milliseconds(),
			}
			report.Jobs = append(report.Jobs, reportsByID[job.ID])
		}
		if task := current.buildReport(); task != nil {
			reportsByID[job.ID].Tasks = append(reportsByID[job.ID].Tasks, task)
		}
	}
	return report
}

// DeleteObsoleteRecords deletes the records of former jobs, which can have the keys of objects. It reads the map after the
// listing, so that map has the job of every new record.
func (r *Runner) DeleteObsoleteRecords(ctx context.Context) error {
	m := r.config.Source.Map()
	if !m.Supports(release.SystemBucket) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, cleanupTimeout)
	defer cancel()
	for startAfter := ""; ; {
		page, err := r.config.Bucket.List(ctx, keyPrefix, startAfter, cleanupPageSize)
		if err != nil || len(page.Entries) == 0 {
			return err
		}
		if m, err = r.config.Source.RefreshMap(ctx); err != nil {
			return err
		}
		isCurrentPrefix := map[string]bool{}
		for _, job := range r.listJobs(m) {
			isCurrentPrefix[formatJobPrefix(m.Header.RecoveryIncarnation, job.ID)] = true
		}
		for _, entry := range page.Entries {
			startAfter = entry.Key
			if isCurrentPrefix[entry.Key[:strings.LastIndexByte(entry.Key, '/')+1]] {
				continue
			}
			if err := r.config.Bucket.Delete(ctx, entry.Key); err != nil {
				return err
			}
		}
	}
}
