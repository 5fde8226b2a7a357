package admin

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/health"
	"github.com/tristore/tristore/internal/timing"
)

const monitorInterval = 5 * time.Second

var (
	findingsMetric = prometheus.NewDesc("tristore_cluster_findings",
		"Components that a finding affects.", []string{"id", "severity"}, nil)
	liveVotersMetric = prometheus.NewDesc("tristore_cluster_live_voters",
		"The fewest confirmed, verified and caught-up voters of any group; 0 if a group has no leader.", []string{"store"}, nil)
	minimumMarginMetric = prometheus.NewDesc("tristore_cluster_minimum_margin",
		"Further drive losses that the least redundant extent survives.", nil, nil)
	maintenanceMetric = prometheus.NewDesc("tristore_cluster_node_maintenance",
		"1 during the node's maintenance period.", []string{"node", "admin_address"}, nil)
)

// monitoredStatus is derived from one snapshot.
type monitoredStatus struct {
	adminapi.Status
	nodes []adminapi.Node
}

// statusCollector exports the latest status, if there is one. A scrape needs no credentials, so it
// never starts a survey itself.
type statusCollector struct {
	latest atomic.Pointer[monitoredStatus]
}

func (c *statusCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- findingsMetric
	descriptions <- liveVotersMetric
	descriptions <- minimumMarginMetric
	descriptions <- maintenanceMetric
	for _, description := range jobMetrics {
		descriptions <- description
	}
}

func (c *statusCollector) Collect(metrics chan<- prometheus.Metric) {
	status := c.latest.Load()
	if status == nil {
		return
	}
	exportGauge := func(description *prometheus.Desc, value int, labels ...string) {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(value), labels...)
	}
	affectedCounts := map[string]int{}
	for _, finding := range status.Findings {
		affectedCounts[finding.ID] = finding.AffectedCount
	}
	for _, kind := range health.ListFindingKinds() {
		exportGauge(findingsMetric, affectedCounts[kind.ID], kind.ID, string(kind.Severity))
	}
	for _, node := range status.nodes {
		value := 0
		if !node.MaintenanceUntil.IsZero() {
			value = 1
		}
		exportGauge(maintenanceMetric, value, node.Name, node.AdminAddress)
	}
	exportJobMetrics(metrics, status.Jobs)
	exportGauge(liveVotersMetric, status.Control.VotersUp, "control")
	exportGauge(liveVotersMetric, status.Index.VotersUp, "index")
	if status.Control.Reachable && status.Redundancy.GroupCount > 0 {
		exportGauge(minimumMarginMetric, status.Redundancy.MinimumMargin)
	}
}

// RunMonitor exports the cluster's status as metrics while this node leads control, until ctx ends.
func (s *Service) RunMonitor(ctx context.Context, registerer prometheus.Registerer) {
	var collector statusCollector
	registerer.MustRegister(&collector)
	for timing.Sleep(ctx, monitorInterval) {
		// A node can win an election before it has received its first map.
		if s.isControlLeader() && s.Control.Map().Version != 0 {
			snapshot := s.takeSnapshot(ctx)
			collector.latest.Store(&monitoredStatus{snapshot.DescribeStatus(), snapshot.DescribeNodes()})
		} else {
			collector.latest.Store(nil)
		}
	}
}

func (s *Service) isControlLeader() bool {
	host := s.findControlHost()
	if host == nil {
		return false
	}
	replicas := host.ListReplicas()
	return len(replicas) > 0 && replicas[0].IsLeader
}
