package extent

import (
	"errors"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tristore/tristore/internal/drive"
)

// MetricFactory creates the package's metrics, labelled by I/O class.
type MetricFactory struct {
	Registerer prometheus.Registerer
	Class      drive.Class
}

func (f MetricFactory) NewCounter(name, help string) prometheus.Counter {
	options := prometheus.CounterOpts{Name: "tristore_extent_" + name, Help: help}
	return registerShared(f.Registerer, prometheus.NewCounterVec(options, []string{"class"})).WithLabelValues(f.Class.String())
}

func (f MetricFactory) NewHistogram(name, help string, buckets []float64) prometheus.Observer {
	options := prometheus.HistogramOpts{Name: "tristore_extent_" + name, Help: help, Buckets: buckets}
	return registerShared(f.Registerer, prometheus.NewHistogramVec(options, []string{"class"})).WithLabelValues(f.Class.String())
}

// registerShared registers collector, or returns the one that another Writer or Reader registered.
func registerShared[C prometheus.Collector](registerer prometheus.Registerer, collector C) C {
	if registerer == nil {
		return collector
	}
	err := registerer.Register(collector)
	if registered, ok := errors.AsType[prometheus.AlreadyRegisteredError](err); ok {
		return registered.ExistingCollector.(C)
	}
	if err != nil {
		panic(err)
	}
	return collector
}
