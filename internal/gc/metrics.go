package gc

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	judgedExtents    prometheus.Counter
	rewrittenBytes   prometheus.Counter
	deletedExtents   prometheus.Counter
	strayFiles       prometheus.Counter
	auditedKeys      prometheus.Counter
	danglingEntries  prometheus.Counter
	abandonedUploads prometheus.Counter
	failures         prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) metrics {
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(registerer).NewCounter(prometheus.CounterOpts{Namespace: "tristore", Subsystem: "gc", Name: name, Help: help})
	}
	return metrics{
		judgedExtents:    newCounter("judged_extents_total", "Extents compared with the index."),
		rewrittenBytes:   newCounter("rewritten_bytes_total", "Object bytes moved by compaction and re-encoding."),
		deletedExtents:   newCounter("deleted_extents_total", "Extents deleted after their quarantine."),
		strayFiles:       newCounter("stray_shard_files_total", "Deleted shard files whose extent no longer existed."),
		auditedKeys:      newCounter("audited_keys_total", "Index keys compared with the extent table."),
		danglingEntries:  newCounter("dangling_entries_total", "Locators found to address no stored record."),
		abandonedUploads: newCounter("abandoned_uploads_total", "Multipart uploads aborted because of their age."),
		failures:         newCounter("failures_total", "Collection and audit tasks that failed."),
	}
}
