package index

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type clientMetrics struct {
	retries                          *prometheus.CounterVec
	remoteMutations, followerResults prometheus.Counter
	localReads, leaderReads          prometheus.Counter
	getSeconds                       prometheus.Histogram
}

func newClientMetrics(registerer prometheus.Registerer) clientMetrics {
	factory := promauto.With(registerer)
	reads := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "tristore_index_client_reads_total", Help: "Attempts of index reads, by destination: a replica in this site, or the leader.",
	}, []string{"destination"})
	return clientMetrics{
		retries: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "tristore_index_client_retries_total", Help: "Index requests that were sent again, by the status of the failed attempt, or HEDGED for a late read.",
		}, []string{"status"}),
		remoteMutations: factory.NewCounter(prometheus.CounterOpts{
			Name: "tristore_index_client_remote_mutations_total", Help: "Attempts of mutations at a leader in another site.",
		}),
		followerResults: factory.NewCounter(prometheus.CounterOpts{
			Name: "tristore_index_client_follower_results_total", Help: "Mutations whose result came from a follower in this site, before that of the leader.",
		}),
		localReads: reads.WithLabelValues("local"), leaderReads: reads.WithLabelValues("leader"),
		getSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "tristore_index_client_get_seconds", Help: "Duration of the index reads that returned an object.",
			Buckets: []float64{0.005, 0.02, 0.025, 0.03, 0.035, 0.04, 0.05, 0.075, 0.15, 0.5},
		}),
	}
}
