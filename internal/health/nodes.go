package health

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/schedule"
)

// The values of adminapi.Node.State and adminapi.Drive.State.
const (
	stateActive   = "active"
	stateDraining = "draining"
	stateFailed   = "failed"
	stateRemoved  = "removed"
	stateRejected = "rejected"
)

// DescribeNodes returns every node. A removed drive appears only while it has slots or is reported.
func (s *Snapshot) DescribeNodes() []adminapi.Node {
	slotCounts := schedule.CountSlots(s.Map)
	drivesByNode := map[uint32][]*clusterpb.Drive{}
	for _, drive := range s.Drives {
		drivesByNode[drive.NodeId] = append(drivesByNode[drive.NodeId], drive)
	}
	cellsByNode := map[uint32]uint32{}
	for _, cell := range s.Cells {
		for _, nodeID := range cell.NodeIds {
			cellsByNode[nodeID] = cell.Id
		}
	}
	nodes := []adminapi.Node{}
	for _, node := range s.listSortedNodes() {
		heartbeat := s.heartbeats[node.Id]
		isUnknown := s.Status == nil || s.isUnreported(node)
		described := adminapi.Node{
			Name: node.Name, Site: GetSiteName(s.Map, node.Site), Rack: node.Rack, Address: node.Address, Roles: listRoles(node.Roles),
			State: strings.ToLower(node.State.String()), Up: !node.Down && !isUnknown, Unknown: isUnknown, DownSince: adminapi.ConvertTime(node.DownSinceMs),
			AdminAddress: node.AdminAddress, Release: node.Binary.GetRelease(), NewestVersion: node.Binary.GetNewestVersion(),
			ControlVoter: slices.Contains(s.listControlVoters(), node.Id), Cell: cellsByNode[node.Id],
			StoreFailure: cmp.Or(heartbeat.GetIndexFailure(), heartbeat.GetControlFailure()),
			Drives:       s.describeDrives(drivesByNode[node.Id], heartbeat.GetDrives(), slotCounts),
		}
		if s.isInMaintenance(node) {
			described.MaintenanceUntil = adminapi.ConvertTime(node.MaintenanceUntilMs)
		}
		nodes = append(nodes, described)
	}
	return nodes
}

func listRoles(roles *clusterpb.Roles) []string {
	names := []string{}
	for name, hasRole := range map[string]bool{"gateway": roles.GetGateway(), "index": roles.GetIndex(), "storage": roles.GetStorage(), "control": roles.GetControl()} {
		if hasRole {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// describeDrives joins the registered drives of a node with its reports.
func (s *Snapshot) describeDrives(registered []*clusterpb.Drive, reports []*clusterpb.DriveReport, slotCounts map[uint64]int) []adminapi.Drive {
	drives := []adminapi.Drive{}
	unmatched := slices.Clone(reports)
	for _, drive := range registered {
		var report *clusterpb.DriveReport
		index := slices.IndexFunc(unmatched, func(report *clusterpb.DriveReport) bool {
			return report.Id == drive.Id || report.Id == 0 && report.Path == drive.Path && drive.State == clusterpb.Drive_FAILED
		})
		if index >= 0 {
			report, unmatched = unmatched[index], slices.Delete(slices.Clone(unmatched), index, index+1)
		} else if drive.State == clusterpb.Drive_REMOVED && slotCounts[drive.Id] == 0 {
			continue
		}
		described := adminapi.Drive{
			ID: adminapi.FormatID(drive.Id), Path: drive.Path, State: strings.ToLower(drive.State.String()),
			Online: s.Status != nil && s.IsDriveOnline(drive.Id), Full: drive.Full, Slow: report.GetSlow(), Failure: report.GetFailure(),
			SlotCount: slotCounts[drive.Id], CapacityBytes: drive.CapacityBytes, AvailableBytes: report.GetAvailableBytes(), ShardBytes: report.GetShardBytes(),
		}
		if schedule.IsDriveDraining(s.Map, drive.Id) {
			described.State = stateDraining
		}
		drives = append(drives, described)
	}
	for _, report := range unmatched {
		drives = append(drives, adminapi.Drive{
			ID: adminapi.FormatID(report.Id), Path: report.Path, State: stateRejected, CapacityBytes: report.CapacityBytes,
			Failure: cmp.Or(report.Failure, "not registered: just added, not mounted, a copy of an online drive, or from another site"),
		})
	}
	slices.SortFunc(drives, func(a, b adminapi.Drive) int {
		return cmp.Or(cmp.Compare(a.Path, b.Path), cmp.Compare(a.State, b.State))
	})
	return drives
}
