package admin

import (
	"context"
	"slices"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/placement"
)

func (s *Service) getStatus(ctx context.Context, _ adminapi.Empty) (adminapi.Status, error) {
	return s.takeSnapshot(ctx).describeStatus(), nil
}

func (s *snapshot) describeStatus() adminapi.Status {
	nodes := s.describeNodes()
	status := adminapi.Status{
		Time: s.now.UTC(), Sites: s.describeSites(nodes), Index: s.describeIndex(),
		Redundancy: s.describeRedundancy(), Repair: s.describeRepair(), Moves: s.describeMoves(), Scrub: s.describeScrub(),
		Control: adminapi.ControlStatus{
			Reachable: s.status != nil, Leader: s.Nodes[s.status.GetLeaderNodeId()].GetName(),
			Voters: listNodeNames(s.Map, s.listControlVoters()), VotersUp: s.countLiveControlVoters(),
			MapVersion: s.Version, Epoch: s.Header.Epoch, CollectableEpoch: s.Header.CollectableEpoch,
		},
	}
	status.Capacity = s.describeCapacity(status.Sites)
	status.Findings, status.Health = s.listFindings(&status, nodes), adminapi.SeverityOK
	if len(status.Findings) > 0 {
		status.Health = status.Findings[0].Severity
	}
	status.Converged = status.Health == adminapi.SeverityOK && status.Moves.GroupCount == 0 &&
		status.Redundancy.FencingGroups == 0 && status.Redundancy.TwoSiteExtents == 0 && status.Redundancy.AbandonedExtents == 0
	return status
}

func (s *snapshot) describeSites(nodes []adminapi.Node) []adminapi.SiteStatus {
	sites := make([]adminapi.SiteStatus, cluster.SiteCount)
	for index, isDark := range s.FindDarkSites() {
		site := &sites[index]
		site.Name, site.Dark = getSiteName(s.Map, uint32(index)), isDark
		for _, node := range nodes {
			if node.Site != site.Name || node.State == stateRemoved {
				continue
			}
			site.NodeCount++
			if node.Up {
				site.NodesUp++
			}
			for _, drive := range node.Drives {
				addDrive(site, drive)
			}
		}
	}
	return sites
}

func addDrive(site *adminapi.SiteStatus, drive adminapi.Drive) {
	if drive.State == stateRemoved || drive.State == stateRejected {
		return
	}
	site.DriveCount++
	if drive.Online {
		site.DrivesOnline++
	}
	// A new control leader knows a drive's usage only after its node's first heartbeat.
	if drive.Online && drive.AvailableBytes+drive.ShardBytes > 0 {
		site.CapacityBytes += drive.CapacityBytes
		site.AvailableBytes += drive.AvailableBytes
		site.ShardBytes += drive.ShardBytes
	}
}

func (s *snapshot) describeIndex() adminapi.IndexStatus {
	index := adminapi.IndexStatus{Cells: []adminapi.Cell{}, RangeCount: len(s.ranges)}
	for _, cell := range s.Cells {
		index.Cells = append(index.Cells, adminapi.Cell{ID: cell.Id, Nodes: listNodeNames(s.Map, cell.NodeIds)})
	}
	slices.SortFunc(index.Cells, func(a, b adminapi.Cell) int { return int(a.ID) - int(b.ID) })
	if len(s.ranges) > 0 {
		index.VotersUp = placement.VoterCount
	}
	for _, status := range s.ranges {
		index.VotersUp = min(index.VotersUp, s.countLiveIndexVoters(status))
		index.SizeBytes += status.SizeBytes
		index.WritesPerSecond += status.AdmittedWritesPerSecond
	}
	return index
}
