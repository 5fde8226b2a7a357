package drive

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	readBytes, writtenBytes [classCount]prometheus.Counter
	writeSeconds            prometheus.Histogram
	corruptReads, failures  prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	m := &metrics{
		writeSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "tristore_drive_write_seconds", Help: "Time to write and sync one batch of blocks of a shard file.",
			Buckets: prometheus.ExponentialBuckets(0.0005, 2, 14),
		}),
		corruptReads: factory.NewCounter(prometheus.CounterOpts{
			Name: "tristore_drive_corrupt_reads_total", Help: "Reads that found a corrupt or unreadable block.",
		}),
		failures: factory.NewCounter(prometheus.CounterOpts{
			Name: "tristore_drive_failures_total", Help: "Drives that failed while the node was running.",
		}),
	}
	bytes := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "tristore_drive_bytes_total", Help: "Bytes read from and written to shard files.",
	}, []string{"direction", "class"})
	for class := range classCount {
		m.readBytes[class] = bytes.WithLabelValues("read", class.String())
		m.writtenBytes[class] = bytes.WithLabelValues("write", class.String())
	}
	return m
}
