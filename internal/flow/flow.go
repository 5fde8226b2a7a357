package flow

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Policy creates the limiters and schedulers of one node, which share its Config and its metrics.
type Policy struct {
	Config
	decisions   *prometheus.CounterVec
	queueDelays *prometheus.HistogramVec
}

// NewPolicy returns a Policy. registerer may be nil.
func NewPolicy(config Config, registerer prometheus.Registerer) *Policy {
	factory := promauto.With(registerer)
	return &Policy{
		Config: config,
		decisions: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "tristore_flow_decisions_total", Help: "Decisions of flow control, by resource.",
		}, []string{"resource", "decision"}),
		queueDelays: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "tristore_flow_queue_delay_seconds", Help: "Mean queue delay of a resource in each measurement interval.",
			Buckets: []float64{.005, .025, .05, .1, .25, .5, 1, 2.5},
		}, []string{"resource"}),
	}
}

// OrDefault returns p or, if p is nil, a Policy with DefaultConfig and unregistered metrics.
func (p *Policy) OrDefault() *Policy {
	if p == nil {
		return NewPolicy(DefaultConfig(), nil)
	}
	return p
}

// UpdateAverage returns an exponentially weighted moving average after one more sample.
func UpdateAverage(average, sample time.Duration) time.Duration {
	if average == 0 {
		return sample
	}
	return average + (sample-average)/8
}
