package scrub

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	verifiedBytes, verifiedExtents, damagedShards, inconsistentStripes, failures prometheus.Counter
	lostRecords                                                                  prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer) metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "tristore_scrub_" + name, Help: help})
	}
	return metrics{
		verifiedBytes:       newCounter("verified_bytes_total", "Shard bytes verified at the drives."),
		verifiedExtents:     newCounter("verified_extents_total", "Extents whose verification was recorded."),
		damagedShards:       newCounter("damaged_shards_total", "Shard files marked for repair."),
		inconsistentStripes: newCounter("inconsistent_stripes_total", "Stripes found with parity that their writer computed wrongly."),
		failures:            newCounter("failures_total", "Scrub tasks that failed and will be repeated."),
		lostRecords: factory.NewGauge(prometheus.GaugeOpts{
			Name: "tristore_scrub_lost_records", Help: "Records in this node's groups that cannot be decoded. The log names their keys.",
		}),
	}
}
