package health

import (
	"slices"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
)

// DescribeStatus returns the state of the whole cluster, with its findings.
func (s *Snapshot) DescribeStatus() adminapi.Status {
	nodes := s.DescribeNodes()
	status := adminapi.Status{
		Time: s.Now.UTC(), Version: s.describeVersions(), Sites: s.describeSites(nodes), Index: s.describeIndex(),
		Redundancy: s.describeRedundancy(), Repair: s.describeRepair(), Moves: s.describeMoves(), Scrub: s.describeScrub(),
		Control: adminapi.ControlStatus{
			Reachable: s.Status != nil, Leader: s.Nodes[s.Status.GetLeaderNodeId()].GetName(),
			Voters: ListNodeNames(s.Map, s.listControlVoters()), VotersUp: s.countFewestLiveVoters(&s.ControlSurvey),
			MapVersion: s.Version, Epoch: s.Header.Epoch, CollectableEpoch: s.Header.CollectableEpoch,
		},
	}
	status.Recovery = s.describeRecovery()
	status.Erasure = s.summarizeErasure()
	status.Jobs = s.describeJobs()
	status.Capacity = s.describeCapacity(status.Sites)
	status.Capacity.TwoSiteWriteBytes, status.Capacity.TwoSiteWriteDays = s.estimateTwoSiteWrites()
	status.Findings, status.Health = s.listFindings(&status, nodes), adminapi.SeverityOK
	if len(status.Findings) > 0 {
		status.Health = status.Findings[0].Severity
	}
	status.Converged = status.Health == adminapi.SeverityOK && status.Moves.GroupCount == 0 &&
		status.Redundancy.FencingGroups == 0 && status.Redundancy.TwoSiteExtents == 0 && status.Redundancy.AbandonedExtents == 0
	return status
}

func (s *Snapshot) describeSites(nodes []adminapi.Node) []adminapi.SiteStatus {
	sites := make([]adminapi.SiteStatus, cluster.SiteCount)
	for index, isUnavailable := range s.findKnownUnavailableSites() {
		site := &sites[index]
		site.Name, site.Unavailable = GetSiteName(s.Map, uint32(index)), isUnavailable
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

func (s *Snapshot) describeIndex() adminapi.IndexStatus {
	index := adminapi.IndexStatus{Cells: []adminapi.Cell{}, RangeCount: s.IndexSurvey.countServingGroups(), VotersUp: s.countFewestLiveVoters(&s.IndexSurvey)}
	for _, cell := range s.Cells {
		index.Cells = append(index.Cells, adminapi.Cell{ID: cell.Id, Nodes: ListNodeNames(s.Map, cell.NodeIds)})
		var largestStoreBytes uint64
		for _, nodeID := range cell.NodeIds {
			largestStoreBytes = max(largestStoreBytes, s.IndexSurvey.firstResponses[nodeID].GetUsage().GetSizeBytes())
		}
		index.SizeBytes += largestStoreBytes
	}
	slices.SortFunc(index.Cells, func(a, b adminapi.Cell) int { return int(a.ID) - int(b.ID) })
	for _, response := range s.IndexSurvey.firstResponses {
		index.WritesPerSecond += response.Usage.GetWritesPerSecond()
	}
	return index
}
