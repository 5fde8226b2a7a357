package replication

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	replicas, leaders, awakeReplicas, leaderlessReplicas, unconfirmedReplicas, unverifiedReplicas prometheus.Gauge

	commands, entries, readRounds, sentMessages, sentEnvelopes prometheus.Counter
	catchUpBytes, refusedCommands                              prometheus.Counter
	leaderships, installedSnapshots, regressedLogs             prometheus.Counter
	divergedReplicas, slowPeriods, disagreements               prometheus.Counter

	logSyncSeconds prometheus.Histogram

	registerer prometheus.Registerer
	collectors []prometheus.Collector
}

func newMetrics(config *Config) *metrics {
	m := &metrics{registerer: config.Registerer}
	factory, labels := promauto.With(config.Registerer), prometheus.Labels{"store": config.Name}
	const prefix = "tristore_replication_"
	newGauge := func(name, help string) prometheus.Gauge {
		gauge := factory.NewGauge(prometheus.GaugeOpts{Name: prefix + name, Help: help, ConstLabels: labels})
		m.collectors = append(m.collectors, gauge)
		return gauge
	}
	newCounter := func(name, help string) prometheus.Counter {
		counter := factory.NewCounter(prometheus.CounterOpts{Name: prefix + name + "_total", Help: help, ConstLabels: labels})
		m.collectors = append(m.collectors, counter)
		return counter
	}
	m.replicas = newGauge("replicas", "Local replicas.")
	m.leaders = newGauge("leaders", "Local replicas that lead their group.")
	m.awakeReplicas = newGauge("awake_replicas", "Local replicas that are not quiescent.")
	m.leaderlessReplicas = newGauge("leaderless_replicas", "Local replicas that know no leader.")
	m.unconfirmedReplicas = newGauge("unconfirmed_replicas", "Local replicas that have not completed the restart protocol.")
	m.unverifiedReplicas = newGauge("unverified_replicas", "Local replicas that serve nothing, because they have not been shown to match the others.")
	m.commands = newCounter("proposed_commands", "Application commands proposed.")
	m.refusedCommands = newCounter("refused_commands", "Application commands refused because their group committed less than it was offered.")
	m.entries = newCounter("proposed_entries", "Log entries proposed.")
	m.readRounds = newCounter("read_rounds", "ReadIndex rounds started.")
	m.sentMessages = newCounter("sent_messages", "Messages of groups sent to peers.")
	m.sentEnvelopes = newCounter("sent_envelopes", "Envelopes sent to peers, liveness heartbeats included.")
	m.catchUpBytes = newCounter("catch_up_bytes", "Bytes of log read from the store for lagging followers.")
	m.leaderships = newCounter("leaderships", "Times that a local replica became leader.")
	m.installedSnapshots = newCounter("installed_snapshots", "Snapshots installed.")
	m.regressedLogs = newCounter("regressed_logs", "Times that a follower was found to have lost acknowledged entries.")
	m.divergedReplicas = newCounter("diverged_replicas", "Local replicas that failed a consistency check.")
	m.slowPeriods = newCounter("slow_periods", "Times that the store handed off its leaderships because it was slower than its peers.")
	m.logSyncSeconds = factory.NewHistogram(prometheus.HistogramOpts{
		Name: prefix + "log_sync_seconds", Help: "Duration of synced log writes.", ConstLabels: labels,
		Buckets: prometheus.ExponentialBuckets(0.00025, 2, 14),
	})
	m.disagreements = factory.NewCounter(prometheus.CounterOpts{
		Name: "tristore_" + config.Name + "_replica_disagreements_total", Help: "Times that another replica had another result for the same state.",
	})
	m.collectors = append(m.collectors, m.logSyncSeconds, m.disagreements)
	return m
}

// unregister allows a reopened host to use the same registerer.
func (m *metrics) unregister() {
	if m.registerer == nil {
		return
	}
	for _, collector := range m.collectors {
		m.registerer.Unregister(collector)
	}
}
