package health

import (
	"testing"
	"time"

	"github.com/tristore/tristore/internal/jobs/jobspb"
)

func TestJobIsAsCompleteAsItsSlowestTask(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	buildReport := func(index uint32, attempt uint64, lag time.Duration) *jobspb.JobReport {
		progress := &jobspb.Progress{CompleteUntilMs: now.Add(-lag).UnixMilli(), Counts: map[string]int64{"copied": 2}}
		return &jobspb.JobReport{Id: "a", TaskCount: 2, MaxLagMs: 60_000, Tasks: []*jobspb.TaskReport{{Index: index, Attempt: attempt, Progress: progress}}}
	}
	s := &Snapshot{Evidence: Evidence{Now: now, JobReports: []*jobspb.JobReport{buildReport(0, 1, time.Hour), buildReport(0, 2, time.Second)}}}
	if job := s.describeJobs()[0]; job.LagSeconds != nil || job.UnreportedTasks != 1 {
		t.Errorf("with an unreported task, the job is %+v, expected no lag", job)
	}
	s.JobReports = append(s.JobReports, buildReport(1, 1, 90*time.Second))
	s.JobReports[2].Tasks[0].Progress.Failures = map[string]string{"key": "error"}
	jobs := s.describeJobs()
	var findings findingList
	s.addBucketJobFindings(&findings, jobs)
	if *jobs[0].LagSeconds != 90 || jobs[0].Counts["copied"] != 4 || len(findings) != 2 {
		t.Errorf("the job is %+v with the findings %+v, expected a lag of 90 s, 4 copies and 2 findings", jobs[0], findings)
	}
}
