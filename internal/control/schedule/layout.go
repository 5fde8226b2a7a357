package schedule

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/placement"
)

// IsDriveDraining reports whether a usable drive, or its node, is being drained.
func IsDriveDraining(m *cluster.Map, driveID uint64) bool {
	entity := m.Drives[driveID]
	return m.IsDriveUsable(driveID) &&
		(entity.State == clusterpb.Drive_DRAINING || m.Nodes[entity.NodeId].State == clusterpb.Node_DRAINING)
}

// isDriveEligible reports whether the drive may receive slots.
func isDriveEligible(m *cluster.Map, entity *clusterpb.Drive) bool {
	node := m.Nodes[entity.NodeId]
	return entity.State == clusterpb.Drive_ACTIVE && node.State == clusterpb.Node_ACTIVE && !node.Down
}

func getSizePercent(group *clusterpb.Group) uint32 { return cmp.Or(group.SizePercent, 100) }

// BuildLayout returns the placement model of the map. The moves of the groups for which
// includesMove returns true count as complete.
func BuildLayout(o *Observation, includesMove func(groupID uint32) bool, random *rand.Rand) *placement.Layout {
	m, summaries, pendingBytes := o.Map, o.Summaries, o.countPendingBytes(includesMove)
	drives := make([]placement.Drive, 0, len(m.Drives))
	for _, entity := range listByID(m.Drives) {
		node := m.Nodes[entity.NodeId]
		report := o.findDriveReport(entity)
		drives = append(drives, placement.Drive{
			ID: entity.Id, Machine: DescribeNode(node).IdentifyMachine(), Site: int(node.Site), Rack: node.Rack,
			CapacityBytes: entity.CapacityBytes, Eligible: isDriveEligible(m, entity), Full: entity.Full,
			UsedBytes:      report.GetCapacityBytes() - min(report.GetAvailableBytes(), report.GetCapacityBytes()) + pendingBytes[entity.Id],
			ReserveBytes:   uint64(drive.ComputeDefaultReserve(int64(entity.CapacityBytes), drive.ClassClient)),
			IsUsageUnknown: report == nil, FormerBytes: indexFormerBytes(report), ReclaimableBytes: o.countReclaimableBytes(report),
		})
	}
	groups := make([]placement.Group, 0, len(m.Groups))
	for _, group := range listByID(m.Groups) {
		driveIDs := group.DriveIds
		if group.Move != nil && includesMove(group.Id) {
			driveIDs = slices.Clone(driveIDs)
			driveIDs[group.Move.Slot] = group.Move.DestinationDriveId
		}
		modeled := placement.Group{
			ID: group.Id, Drives: driveIDs, SlotBytes: cluster.CountSlotBlocks(summaries[group.Id]) * drive.BlockSize, SizePercent: getSizePercent(group),
			RebuildingSlots: group.RebuildingSlots(),
		}
		for site := range modeled.OmittedBytes {
			modeled.OmittedBytes[site] = modeled.SlotBytes - cluster.CountSiteSlotBlocks(summaries[group.Id], site)*drive.BlockSize
		}
		groups = append(groups, modeled)
	}
	return placement.NewLayout(drives, groups, random)
}

// findDriveReport returns the current report of a working drive, or nil.
func (o *Observation) findDriveReport(entity *clusterpb.Drive) *clusterpb.DriveReport {
	for _, report := range o.getCurrentHeartbeat(entity.NodeId).GetDrives() {
		if report.Id == entity.Id && isWorking(report) {
			return report
		}
	}
	return nil
}

// countPendingBytes returns, by drive, the bytes that rebuilds and the included moves have yet to write.
func (o *Observation) countPendingBytes(includesMove func(groupID uint32) bool) map[uint64]uint64 {
	pendingBytes := map[uint64]uint64{}
	for _, group := range o.Map.Groups {
		for _, class := range o.Summaries[group.Id].GetClasses() {
			if !cluster.IsRebuiltByRepair(class) {
				continue
			}
			for slot := range class.UnrepairedSlots().Intersect(group.RebuildingSlots()).All() {
				pendingBytes[group.DriveIds[slot]] += class.BlockCount * drive.BlockSize
			}
		}
		if group.Move != nil && includesMove(group.Id) {
			pendingBytes[group.Move.DestinationDriveId] += o.countUncopiedBlocks(group) * drive.BlockSize
		}
	}
	return pendingBytes
}
