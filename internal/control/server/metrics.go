package server

import (
	"strconv"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/schedule"
	"github.com/tristore/tristore/internal/drive"
)

// serverMetrics describes the whole cluster. Only the leader exports the vectors.
type serverMetrics struct {
	isLeader                           prometheus.Gauge
	nodesDown, siteUnavailable, drives *prometheus.GaugeVec
	repackBacklog, overdueExtents      *prometheus.GaugeVec
	backlog, writableGroups            *prometheus.GaugeVec
	capacityBytes, availableBytes      *prometheus.GaugeVec
}

func newServerMetrics(registerer prometheus.Registerer) *serverMetrics {
	factory := promauto.With(registerer)
	newVector := func(name, help string, labels ...string) *prometheus.GaugeVec {
		return factory.NewGaugeVec(prometheus.GaugeOpts{Name: "tristore_cluster_" + name, Help: help}, labels)
	}
	return &serverMetrics{
		isLeader:        factory.NewGauge(prometheus.GaugeOpts{Name: "tristore_control_leader", Help: "1 on the control leader."}),
		nodesDown:       newVector("nodes_down", "Nodes whose heartbeats are overdue, except those in maintenance.", "site"),
		siteUnavailable: newVector("site_dark", "1 if more than half of the site's nodes are down.", "site"),
		drives:          newVector("drives", "Drives by state.", "state", "full"),
		capacityBytes:   newVector("capacity_bytes", "Size of the online drives.", "site"),
		availableBytes:  newVector("available_bytes", "Available space of the online drives.", "site"),
		backlog:         newVector("repair_backlog_bytes", "Shard bytes that are known to be missing."),
		repackBacklog:   newVector("repack_backlog_bytes", "Object bytes that await repacking, compaction or re-encoding."),
		overdueExtents:  newVector("overdue_extents", "Extents that have needed background work for longer than its bound.", "work"),
		writableGroups:  newVector("writable_groups", "Placement groups that can take new extents."),
	}
}

func (s *serverMetrics) reset() {
	s.isLeader.Set(0)
	for _, vector := range []*prometheus.GaugeVec{s.nodesDown, s.siteUnavailable, s.drives, s.backlog, s.repackBacklog, s.overdueExtents, s.writableGroups, s.capacityBytes, s.availableBytes} {
		vector.Reset()
	}
}

func (s *serverMetrics) update(observation *schedule.Observation) {
	m := observation.Map
	var downCounts, capacityBytes, availableBytes [cluster.SiteCount]float64
	for _, node := range m.Nodes {
		if node.Down && node.State != clusterpb.Node_REMOVED && !cluster.IsInMaintenance(node, observation.NowMs) {
			downCounts[node.Site]++
		}
		for _, report := range observation.Nodes[node.Id].Heartbeat.GetDrives() {
			if m.IsDriveOnline(report.Id) {
				capacityBytes[node.Site] += float64(report.CapacityBytes)
				availableBytes[node.Site] += float64(report.AvailableBytes)
			}
		}
	}
	for site, isUnavailable := range m.FindUnavailableSites() {
		name, unavailableValue := m.Header.Sites[site].Name, 0.0
		if isUnavailable {
			unavailableValue = 1
		}
		s.nodesDown.WithLabelValues(name).Set(downCounts[site])
		s.siteUnavailable.WithLabelValues(name).Set(unavailableValue)
		s.capacityBytes.WithLabelValues(name).Set(capacityBytes[site])
		s.availableBytes.WithLabelValues(name).Set(availableBytes[site])
	}
	type driveClass struct {
		state  clusterpb.Drive_State
		isFull bool
	}
	driveCounts := map[driveClass]float64{}
	for _, entity := range m.Drives {
		driveCounts[driveClass{entity.State, entity.Full}]++
	}
	for state, name := range clusterpb.Drive_State_name {
		for _, isFull := range []bool{false, true} {
			s.drives.WithLabelValues(strings.ToLower(name), strconv.FormatBool(isFull)).Set(driveCounts[driveClass{clusterpb.Drive_State(state), isFull}])
		}
	}
	var backlogBlocks, repackBytes uint64
	writableCount := 0
	for _, group := range m.Groups {
		summary := observation.Summaries[group.Id]
		backlogBlocks += cluster.CountMissingBlocks(summary)
		byteCount, _ := cluster.CountRepackBacklog(summary)
		repackBytes += byteCount
		if schedule.IsGroupWritable(m, group) {
			writableCount++
		}
	}
	s.backlog.WithLabelValues().Set(float64(backlogBlocks * drive.BlockSize))
	s.repackBacklog.WithLabelValues().Set(float64(repackBytes))
	s.writableGroups.WithLabelValues().Set(float64(writableCount))
}
