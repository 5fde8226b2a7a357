package indexserver

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	admittedMutations prometheus.Counter
	refusedMutations  prometheus.Counter
	damagedCommands   prometheus.Counter
	reads             prometheus.Counter
	publishedResults  prometheus.Counter
	declinedResults   prometheus.Counter
	splits            *prometheus.CounterVec
	moves             prometheus.Counter
	consistencyChecks *prometheus.CounterVec
	sizeBytes         prometheus.Gauge
	obstructedRanges  prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	return &metrics{
		admittedMutations: factory.NewCounter(prometheus.CounterOpts{
			Name: "tristore_index_admitted_mutations_total", Help: "Mutations that this store proposed as a leader.",
		}),
		refusedMutations: factory.NewCounter(prometheus.CounterOpts{
			Name: "tristore_index_refused_mutations_total", Help: "Attempts refused for the write limit, a full queue or low space.",
		}),
		damagedCommands: factory.NewCounter(prometheus.CounterOpts{
			Name: "tristore_index_damaged_commands_total", Help: "Commands that this store proposed, and skipped because of a wrong checksum.",
		}),
		reads: factory.NewCounter(prometheus.CounterOpts{
			Name: "tristore_index_reads_total", Help: "Linearizable reads that this store served.",
		}),
		publishedResults: factory.NewCounter(prometheus.CounterOpts{
			Name: "tristore_index_published_commands_total", Help: "Commands whose results this store sent to their writer as a follower.",
		}),
		declinedResults: factory.NewCounter(prometheus.CounterOpts{
			Name: "tristore_index_declined_commands_total", Help: "Commands of subscribers whose results this store left to the leader, because it was overloaded.",
		}),
		splits: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "tristore_index_splits_total", Help: "Splits that this store committed, by reason.",
		}, []string{"reason"}),
		moves: factory.NewCounter(prometheus.CounterOpts{
			Name: "tristore_index_moves_total", Help: "Ranges that this store assigned to another cell.",
		}),
		consistencyChecks: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "tristore_index_consistency_checks_total", Help: "Comparisons of the replicas of a range, by outcome: consistent, diverged or failed.",
		}, []string{"outcome"}),
		sizeBytes: factory.NewGauge(prometheus.GaugeOpts{
			Name: "tristore_index_size_bytes", Help: "Size of the store's rows on disk.",
		}),
		obstructedRanges: factory.NewGauge(prometheus.GaugeOpts{
			Name: "tristore_index_obstructed_ranges", Help: "Ranges led by this store that need a split and cannot split.",
		}),
	}
}
