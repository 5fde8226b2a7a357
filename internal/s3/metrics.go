package s3

import (
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tristore/tristore/internal/flow"
)

type metrics struct {
	requests       *prometheus.CounterVec
	refusals       *prometheus.CounterVec
	durations      *prometheus.HistogramVec
	activeRequests prometheus.Gauge
	receivedBytes  prometheus.Counter
	sentBytes      prometheus.Counter
	// statusLabels avoids formatting a status for each request.
	statusLabels [600]string
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	m := &metrics{
		requests: factory.NewCounterVec(prometheus.CounterOpts{Name: "tristore_s3_requests_total",
			Help: `S3 requests by operation and HTTP status; "aborted" is a response that failed after its headers.`},
			[]string{"operation", "status"}),
		refusals: factory.NewCounterVec(prometheus.CounterOpts{Name: "tristore_s3_refusals_total",
			Help: "S3 requests answered with SlowDown, by reason."}, []string{"reason"}),
		durations: factory.NewHistogramVec(prometheus.HistogramOpts{Name: "tristore_s3_request_duration_seconds",
			Help:    "Time from the end of the request headers to the end of the response.",
			Buckets: []float64{.001, .0025, .005, .01, .025, .05, .1, .15, .25, .5, 1, 2.5, 10, 60},
			// The admin API computes quantiles from the native buckets, which the text format omits.
			NativeHistogramBucketFactor: 1.1}, []string{"operation"}),
		activeRequests: factory.NewGauge(prometheus.GaugeOpts{Name: "tristore_s3_active_requests", Help: "S3 requests in progress."}),
		receivedBytes:  factory.NewCounter(prometheus.CounterOpts{Name: "tristore_s3_received_bytes_total", Help: "Decoded request body bytes."}),
		sentBytes:      factory.NewCounter(prometheus.CounterOpts{Name: "tristore_s3_sent_bytes_total", Help: "Response body bytes."}),
	}
	for status := range m.statusLabels {
		m.statusLabels[status] = strconv.Itoa(status)
	}
	for _, refusal := range flow.Refusals {
		m.refusals.WithLabelValues(refusal.Reason)
	}
	return m
}

// countRefusal ignores other errors than a flow.Refusal.
func (m *metrics) countRefusal(err error) {
	if refusal, isRefusal := errors.AsType[*flow.Refusal](err); isRefusal {
		m.refusals.WithLabelValues(refusal.Reason).Inc()
	}
}

func (m *metrics) observeRequest(r *request, isAborted bool, duration time.Duration) {
	status := m.statusLabels[r.status]
	if isAborted {
		status = "aborted"
	}
	m.requests.WithLabelValues(r.operation.name, status).Inc()
	if r.status != http.StatusServiceUnavailable { // Refusals are fast, and would hide the latency of an overload.
		m.durations.WithLabelValues(r.operation.name).Observe(duration.Seconds())
	}
	m.receivedBytes.Add(float64(r.payload.readBytes))
	m.sentBytes.Add(float64(r.sentBytes))
}
