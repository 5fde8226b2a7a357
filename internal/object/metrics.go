package object

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tristore/tristore/internal/extent/writer"
)

// slowUploadLatency is the latency objective of a small upload.
const slowUploadLatency = 250 * time.Millisecond

// uploadStages are the consecutive stages of an upload. docs/monitoring.md defines them.
var uploadStages = [...]string{"receive", "batch", "send", "sync", "commit"}

// uploadMetrics attributes the latency of uploads that have one small record to uploadStages.
type uploadMetrics struct {
	stageSeconds     [len(uploadStages)]prometheus.Observer
	slowStageSeconds [len(uploadStages)]prometheus.Counter
}

func newUploadMetrics(registerer prometheus.Registerer) *uploadMetrics {
	factory := promauto.With(registerer)
	stageSeconds := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "tristore_upload_stage_seconds", Help: "Duration of each stage of an upload below 1 MiB.",
		Buckets: []float64{.001, .005, .01, .025, .05, .075, .1, .15, .25, .5, 1},
	}, []string{"stage"})
	slowStageSeconds := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "tristore_slow_upload_stage_seconds_total", Help: "Time in each stage of the uploads below 1 MiB that took over 250 ms.",
	}, []string{"stage"})
	metrics := &uploadMetrics{}
	for index, stage := range uploadStages {
		metrics.stageSeconds[index] = stageSeconds.WithLabelValues(stage)
		metrics.slowStageSeconds[index] = slowStageSeconds.WithLabelValues(stage)
	}
	return metrics
}

// recordUpload accounts for an upload that was admitted at startTime, and whose commit has just ended.
func (m *uploadMetrics) recordUpload(startTime time.Time, upload *writer.Upload) {
	times, isSmall := upload.SmallRecordTimes()
	if !isSmall {
		return
	}
	now := time.Now()
	boundaries := [len(uploadStages) + 1]time.Time{startTime, times.Appended, times.StripeClosed, times.StripeSent, times.Acknowledged, now}
	for index := range uploadStages {
		seconds := boundaries[index+1].Sub(boundaries[index]).Seconds()
		m.stageSeconds[index].Observe(seconds)
		if now.Sub(startTime) > slowUploadLatency {
			m.slowStageSeconds[index].Add(seconds)
		}
	}
}
