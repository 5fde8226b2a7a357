package gc

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tristore/tristore/internal/maintenance"
)

type metrics struct {
	measuredExtents prometheus.Counter
	deletedExtents  prometheus.Counter
	strayFiles      prometheus.Counter
	restoredExtents prometheus.Counter
}

func newMetrics(runner *maintenance.Runner) metrics {
	return metrics{
		measuredExtents: runner.NewCounter("judged_extents_total", "Extents compared with the index."),
		deletedExtents:  runner.NewCounter("deleted_extents_total", "Extents deleted after their quarantine."),
		strayFiles:      runner.NewCounter("stray_shard_files_total", "Deleted shard files whose extent no longer existed."),
		restoredExtents: runner.NewCounter("restored_extents_total", "Extents found referenced at the end of their quarantine."),
	}
}
