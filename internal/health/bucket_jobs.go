package health

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/jobs/jobspb"
)

// maxJobErrorAge is the time for which a job may retry before that is reported.
const maxJobErrorAge = 15 * time.Second

var (
	bucketJobFailing = defineKind("BUCKET_JOB_FAILING", warning, "feeds, notifications, replication or inventories fail, or have skipped keys",
		"'tristore admin jobs' shows the errors. Correct the destination or the bucket's configuration; the jobs continue unaided.")
	bucketJobOverdue = defineKind("BUCKET_JOB_OVERDUE", warning, "feeds, notifications, replication or inventories are behind",
		"'tristore admin jobs' shows the lag. Check the destination's throughput and the network to it.")
)

// describeJobs merges the gateways' reports. Of two reports of one task, that of the later attempt counts.
func (s *Snapshot) describeJobs() []adminapi.Job {
	type jobLabels struct{ kind, bucket, name string }
	reportsByID := map[string]*jobspb.JobReport{}
	tasksByJobID := map[string]map[uint32]*jobspb.TaskReport{}
	for _, report := range s.JobReports {
		if reportsByID[report.Id] == nil {
			reportsByID[report.Id], tasksByJobID[report.Id] = report, map[uint32]*jobspb.TaskReport{}
		}
		tasks := tasksByJobID[report.Id]
		for _, task := range report.Tasks {
			if other := tasks[task.Index]; other == nil || task.Attempt > other.Attempt {
				tasks[task.Index] = task
			}
		}
	}
	// While a new configuration spreads, gateways report two jobs with the same labels.
	jobsByLabels := map[jobLabels]adminapi.Job{}
	for _, id := range slices.Sorted(maps.Keys(reportsByID)) {
		report := reportsByID[id]
		job, labels := s.describeJob(report, tasksByJobID[id]), jobLabels{report.Kind, report.Bucket, report.Name}
		if other, exists := jobsByLabels[labels]; !exists || job.UnreportedTasks <= other.UnreportedTasks {
			jobsByLabels[labels] = job
		}
	}
	jobs := slices.AppendSeq([]adminapi.Job{}, maps.Values(jobsByLabels))
	slices.SortFunc(jobs, func(a, b adminapi.Job) int {
		return cmp.Or(cmp.Compare(a.Bucket, b.Bucket), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Name, b.Name))
	})
	return jobs
}

func (s *Snapshot) describeJob(report *jobspb.JobReport, tasks map[uint32]*jobspb.TaskReport) adminapi.Job {
	job := adminapi.Job{
		Kind: report.Kind, Bucket: report.Bucket, Name: report.Name, Counts: map[string]int64{}, Failures: map[string]string{},
		UnreportedTasks: int(report.TaskCount) - len(tasks), Finished: int(report.TaskCount) == len(tasks),
	}
	var completeTimesMs []int64
	for _, index := range slices.Sorted(maps.Keys(tasks)) {
		progress := tasks[index].Progress
		job.Phase = cmp.Or(job.Phase, progress.Phase)
		job.Finished = job.Finished && progress.IsFinished
		completeTimesMs = append(completeTimesMs, progress.CompleteUntilMs)
		if since := adminapi.ConvertTime(progress.ErrorSinceMs); progress.Error != "" && (job.Error == "" || since.Before(job.ErrorSince)) {
			job.Error, job.ErrorSince = progress.Error, since
		}
		for name, count := range progress.Counts {
			job.Counts[name] += count
		}
		maps.Copy(job.Failures, progress.Failures)
	}
	lagStart := job.ErrorSince // Without a complete time, the job is at least as far behind as its oldest error.
	if job.UnreportedTasks == 0 && len(tasks) > 0 && slices.Min(completeTimesMs) > 0 {
		job.CompleteUntil = adminapi.ConvertTime(slices.Min(completeTimesMs))
		lagStart = job.CompleteUntil
	}
	if !lagStart.IsZero() {
		lag := max(s.Now.Sub(lagStart), 0)
		job.LagSeconds = new(lag.Seconds())
		job.Overdue = report.MaxLagMs > 0 && lag > cluster.Duration(report.MaxLagMs) && !job.Finished
	}
	return job
}

func (s *Snapshot) addBucketJobFindings(findings *findingList, jobs []adminapi.Job) {
	for _, job := range jobs {
		name := strings.TrimSpace(fmt.Sprintf("bucket %s: %s %s", job.Bucket, job.Kind, job.Name))
		if job.Error != "" && s.Now.Sub(job.ErrorSince) > maxJobErrorAge {
			findings.add(bucketJobFailing, "%s: %s", name, job.Error)
		} else if len(job.Failures) > 0 {
			findings.add(bucketJobFailing, "%s: %d keys are skipped", name, len(job.Failures))
		}
		if job.Overdue {
			findings.add(bucketJobOverdue, "%s: %.0f seconds", name, *job.LagSeconds)
		}
	}
}
