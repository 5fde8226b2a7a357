package backup

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/drive/drivepb"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/timing"
)

const (
	// lateLogNodesPerSite storage nodes of each site get the record of a late log, so that it survives a site and a drive.
	lateLogNodesPerSite = 2
	// lateLogTimeout exceeds the time for which a node waits for a hung drive.
	lateLogTimeout = 20 * time.Second
)

// recordLateLogs tells the data drives the time of the oldest change that the log lacks, whenever that is older than a
// recovery may lose. Unlike the other jobs, it needs no map.
func (s *Service) recordLateLogs(ctx context.Context) {
	var recordedMs int64
	for timing.Sleep(ctx, LogInterval) {
		lag, clusterMap := s.MeasureLag(), s.config.Source.Map()
		if lag <= cluster.MaxRecoveryPointAge || clusterMap.Version > 0 && !clusterMap.Supports(release.LateLogRecords) {
			continue
		}
		changeMs := s.config.Clock.Now().Add(-lag).UnixMilli()
		if cluster.Duration(changeMs-recordedMs).Abs() >= time.Second && s.sendLateLog(ctx, changeMs) {
			recordedMs = changeMs
		}
	}
}

// sendLateLog reports whether lateLogNodesPerSite nodes, or all that a site has, have stored the record in each of two sites.
func (s *Service) sendLateLog(ctx context.Context, changeMs int64) bool {
	var nodeIDsBySite [cluster.SiteCount][]uint32
	for _, index := range rand.Perm(len(s.config.Nodes)) {
		if node := s.config.Nodes[index]; node.Roles.GetStorage() {
			nodeIDsBySite[node.Site] = append(nodeIDsBySite[node.Site], node.Id)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, lateLogTimeout)
	defer cancel()
	late := &drivepb.LateLog{ClusterId: s.config.GetClusterID(), Store: s.config.Schema.Store, ChangeMs: changeMs}
	var storedCounts [cluster.SiteCount]atomic.Int32
	var calls sync.WaitGroup
	for site, nodeIDs := range nodeIDsBySite {
		for _, nodeID := range nodeIDs[:min(len(nodeIDs), 2*lateLogNodesPerSite)] { // Half of them may be down.
			calls.Go(func() {
				if s.config.Drives.RecordLateLog(ctx, nodeID, late) == nil {
					storedCounts[site].Add(1)
				}
			})
		}
	}
	calls.Wait()
	completeSiteCount := 0
	for site, nodeIDs := range nodeIDsBySite {
		if int(storedCounts[site].Load()) >= min(len(nodeIDs), lateLogNodesPerSite) {
			completeSiteCount++
		}
	}
	return completeSiteCount >= 2
}
