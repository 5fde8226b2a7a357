package repair

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	writtenBytes, interSiteBytes, failures, seals, staleFiles prometheus.Counter
	shards                                                    *prometheus.CounterVec
	queuedExtents                                             prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return &metrics{
		writtenBytes:   newCounter("tristore_repair_written_bytes_total", "Bytes rebuilt or copied onto this node's drives."),
		interSiteBytes: newCounter("tristore_repair_inter_site_bytes_total", "Bytes that this node's rebuilds received from other sites."),
		failures:       newCounter("tristore_repair_failures_total", "Rebuilds and copies that failed and will be retried."),
		seals:          newCounter("tristore_repair_seals_total", "Abandoned extents that this node sealed."),
		staleFiles:     newCounter("tristore_repair_stale_files_total", "Shard files deleted from drives that no longer hold their slot."),
		shards: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "tristore_repair_shards_total", Help: "Shard files completed for the groups that this node maintains.",
		}, []string{"class"}),
		queuedExtents: factory.NewGauge(prometheus.GaugeOpts{
			Name: "tristore_repair_queued_extents", Help: "Extents of this node's groups that wait for a rebuild or copy to an online drive.",
		}),
	}
}
