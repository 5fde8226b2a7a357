// Package flow is the flow control of a gateway. It decides, and its callers do the I/O.
// docs/flow-control.md describes the design.
//
// A Limiter refuses work for load. Each resource has one: the processors, small writes, bulk
// writes, drive reads, and every busy index range. The other types schedule admitted work and
// never refuse it: StripeBatcher, LinkWindow, Hedger and BatchQueue. Memory bounds the bytes that requests
// hold, and refuses requests while it is exhausted.
//
// Invariants:
//  1. A resource is overloaded when its queue delay has exceeded its target for a period without
//     decreasing, and exceeds it by a margin.
//     A stall completes no work and its backlog then decreases, so it is no overload.
//  2. A Limiter refuses nothing unless its resource is overloaded.
//  3. No decision of this package affects durability or consistency.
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
