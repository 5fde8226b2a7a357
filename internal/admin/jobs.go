package admin

import (
	"context"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/jobs/jobspb"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/rpc"
)

var reportJobsMethod = rpc.NewMethod[rpc.Empty, jobspb.Report](860, "admin.ReportJobs", rpc.AnyNode)

var (
	jobLabels       = []string{"kind", "bucket", "name"}
	jobsMetric      = prometheus.NewDesc("tristore_cluster_jobs", "Feeds, notifications, replications, verifications and inventories.", nil, nil)
	jobLagMetric    = prometheus.NewDesc("tristore_job_lag_seconds", "The age of the time before which a job has processed everything, or else of its error.", jobLabels, nil)
	jobErrorMetric  = prometheus.NewDesc("tristore_job_failing", "1 while a job retries an operation.", jobLabels, nil)
	jobFailedMetric = prometheus.NewDesc("tristore_job_failed_keys", "Keys in a job's failure list.", jobLabels, nil)
	jobCountMetric  = prometheus.NewDesc("tristore_job_progress", "A count of a job's work. It falls when a task moves.", slices.Concat(jobLabels, []string{"count"}), nil)
	jobMetrics      = []*prometheus.Desc{jobsMetric, jobLagMetric, jobErrorMetric, jobFailedMetric, jobCountMetric}
)

func (s *Service) reportJobs(context.Context, *rpc.Empty) (*jobspb.Report, error) {
	return s.Jobs.Report(), nil
}

// collectJobReports omits the gateways that do not answer, whose tasks then count as unreported.
func (s *Service) collectJobReports(ctx context.Context) (reports []*jobspb.JobReport) {
	m := s.Control.Map()
	if !m.Supports(release.SystemBucket) {
		return nil
	}
	for _, result := range callNodes(ctx, m.ListNodesInService((*clusterpb.Roles).GetGateway), func(ctx context.Context, nodeID uint32) (*jobspb.Report, error) {
		return reportJobsMethod.Call(ctx, s.Transport, nodeID, rpc.LaneMetadata, &rpc.Empty{})
	}) {
		reports = append(reports, result.response.GetJobs()...)
	}
	return reports
}

func exportJobMetrics(metrics chan<- prometheus.Metric, jobs []adminapi.Job) {
	metrics <- prometheus.MustNewConstMetric(jobsMetric, prometheus.GaugeValue, float64(len(jobs)))
	for _, job := range jobs {
		exportGauge := func(description *prometheus.Desc, value float64, labels ...string) {
			metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, append([]string{job.Kind, job.Bucket, job.Name}, labels...)...)
		}
		if job.LagSeconds != nil {
			exportGauge(jobLagMetric, *job.LagSeconds)
		}
		exportGauge(jobErrorMetric, float64(min(len(job.Error), 1)))
		exportGauge(jobFailedMetric, float64(len(job.Failures)))
		for name, count := range job.Counts {
			exportGauge(jobCountMetric, float64(count), name)
		}
	}
}
