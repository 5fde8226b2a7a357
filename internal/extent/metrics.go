package extent

import (
	"errors"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tristore/tristore/internal/drive"
)

type writerMetrics struct {
	stripeRecords, stripeSeconds                           prometheus.Observer
	payloadBytes, unitBytes                                prometheus.Counter
	failovers, skippedUnits, twoSiteStripes, failedRecords prometheus.Counter
}

type readerMetrics struct {
	reads, cacheHits, degradedReads, hedgedReads, damagedShards, failedReads prometheus.Counter
}

func newWriterMetrics(registerer prometheus.Registerer, class drive.Class) writerMetrics {
	factory := metricFactory{registerer, class}
	return writerMetrics{
		stripeRecords:  factory.newHistogram("stripe_records", "Records in each stripe.", prometheus.ExponentialBuckets(1, 2, 11)),
		stripeSeconds:  factory.newHistogram("stripe_seconds", "Time from closing a stripe to its acknowledgment.", prometheus.ExponentialBuckets(0.001, 2, 14)),
		payloadBytes:   factory.newCounter("payload_bytes_total", "Payload bytes of the stripes sent."),
		unitBytes:      factory.newCounter("unit_bytes_total", "Bytes sent to drives, with parity and padding."),
		failovers:      factory.newCounter("failovers_total", "Extents whose unacknowledged stripes were written again elsewhere."),
		skippedUnits:   factory.newCounter("skipped_units_total", "Units not sent because their drive was unavailable."),
		twoSiteStripes: factory.newCounter("two_site_stripes_total", "Stripes sent in a two-site geometry."),
		failedRecords:  factory.newCounter("failed_records_total", "Records refused because no placement group was writable."),
	}
}

func newReaderMetrics(registerer prometheus.Registerer, class drive.Class) readerMetrics {
	factory := metricFactory{registerer, class}
	return readerMetrics{
		reads:         factory.newCounter("reads_total", "Record reads."),
		cacheHits:     factory.newCounter("cache_hits_total", "Record reads served from the cache."),
		degradedReads: factory.newCounter("degraded_reads_total", "Reads that decoded data from parity."),
		hedgedReads:   factory.newCounter("hedged_reads_total", "Reads that asked further drives because one was slow."),
		damagedShards: factory.newCounter("damaged_shards_total", "Shards reported for repair by reads."),
		failedReads:   factory.newCounter("failed_reads_total", "Reads of existing extents that could not be decoded."),
	}
}

// metricFactory creates the package's metrics, labelled by I/O class.
type metricFactory struct {
	registerer prometheus.Registerer
	class      drive.Class
}

func (f metricFactory) newCounter(name, help string) prometheus.Counter {
	options := prometheus.CounterOpts{Name: "tristore_extent_" + name, Help: help}
	return registerShared(f.registerer, prometheus.NewCounterVec(options, []string{"class"})).WithLabelValues(f.class.String())
}

func (f metricFactory) newHistogram(name, help string, buckets []float64) prometheus.Observer {
	options := prometheus.HistogramOpts{Name: "tristore_extent_" + name, Help: help, Buckets: buckets}
	return registerShared(f.registerer, prometheus.NewHistogramVec(options, []string{"class"})).WithLabelValues(f.class.String())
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
