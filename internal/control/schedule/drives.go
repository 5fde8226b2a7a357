package schedule

import (
	"math"
	"slices"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/release"
)

// capacityTolerance is the relative change of a drive's capacity that does not update the map.
const capacityTolerance = 0.01

// PlanDrives registers drives, fails those that their node reports as failed or no longer reports,
// reactivates those that work again, and removes those that were drained or superseded.
func PlanDrives(o *Observation) []*clusterpb.Drive {
	drivesByNode := make(map[uint32][]*clusterpb.Drive, len(o.Map.Nodes))
	for _, drive := range o.Map.Drives {
		if drive.State != clusterpb.Drive_REMOVED {
			drivesByNode[drive.NodeId] = append(drivesByNode[drive.NodeId], drive)
		}
	}
	planner := drivePlanner{Observation: o, changed: map[uint64]*clusterpb.Drive{}}
	for _, node := range o.Map.Nodes {
		if node.State == clusterpb.Node_REMOVED {
			for _, drive := range drivesByNode[node.Id] {
				planner.setState(drive, clusterpb.Drive_REMOVED)
			}
			continue
		}
		reports := o.getCurrentHeartbeat(node.Id).GetDrives()
		for _, report := range reports {
			planner.applyReport(node, report, drivesByNode[node.Id])
		}
		for _, drive := range drivesByNode[node.Id] {
			planner.retireDrive(drive, reports, len(reports) == 0 && node.Roles.GetStorage())
		}
	}
	return listByID(planner.changed)
}

type drivePlanner struct {
	*Observation
	changed      map[uint64]*clusterpb.Drive
	slotCounts   map[uint64]int   // computed on first use
	rebuildBytes map[uint64]int64 // computed on first use
}

func isWorking(report *clusterpb.DriveReport) bool { return report.Id != 0 && report.Failure == "" }

// applyReport registers or updates the drive of a report. known holds the node's drives.
func (p *drivePlanner) applyReport(node *clusterpb.Node, report *clusterpb.DriveReport, known []*clusterpb.Drive) {
	current := p.Map.Drives[report.Id]
	if !isWorking(report) || !p.isAcceptable(node, report, current, known) {
		return
	}
	capacityChange := math.Abs(float64(report.CapacityBytes) - float64(current.GetCapacityBytes()))
	lacksRebuildSpace := p.lacksRebuildSpace(report)
	var openingID uint64
	if p.Map.Supports(release.DriveOpenings) {
		openingID = report.OpeningId
	}
	if current != nil && current.NodeId == node.Id && current.Path == report.Path && current.Full == report.Full && current.OpeningId == openingID &&
		current.MountPoint == report.MountPoint && current.DeviceId == report.DeviceId && current.LacksRebuildSpace == lacksRebuildSpace &&
		current.State != clusterpb.Drive_FAILED && capacityChange <= capacityTolerance*float64(current.CapacityBytes) {
		return
	}
	next := &clusterpb.Drive{
		ModifiedVersion: current.GetModifiedVersion(), Id: report.Id, NodeId: node.Id, Path: report.Path,
		CapacityBytes: report.CapacityBytes, Full: report.Full, MountPoint: report.MountPoint, DeviceId: report.DeviceId,
		LacksRebuildSpace: lacksRebuildSpace, OpeningId: openingID,
	}
	if current.GetState() == clusterpb.Drive_DRAINING || current.GetResumesDrain() {
		next.State = clusterpb.Drive_DRAINING
	}
	p.changed[next.Id] = next
}

func (p *drivePlanner) isAcceptable(node *clusterpb.Node, report *clusterpb.DriveReport, current *clusterpb.Drive, known []*clusterpb.Drive) bool {
	if current == nil {
		// A plain directory where a filesystem was mounted is the parent filesystem, not a new drive.
		return report.MountPoint || !slices.ContainsFunc(known, func(drive *clusterpb.Drive) bool {
			return drive.Path == report.Path && drive.MountPoint
		})
	}
	if current.State == clusterpb.Drive_REMOVED {
		return false
	}
	// A drive may move to another machine of its site, but a copy of an online drive is refused.
	return current.NodeId == node.Id || !p.Map.IsDriveOnline(current.Id) && p.Map.Nodes[current.NodeId].Site == node.Site
}

// retireDrive fails or removes a drive, given the current reports of its node, unless they are pending.
func (p *drivePlanner) retireDrive(drive *clusterpb.Drive, reports []*clusterpb.DriveReport, areReportsPending bool) {
	isReported := false
	for _, report := range reports {
		isReported = isReported || isWorking(report) && report.Id == drive.Id
	}
	switch {
	case drive.State == clusterpb.Drive_DRAINING && !p.mayHoldNeededShards(drive.Id):
		p.setState(drive, clusterpb.Drive_REMOVED)
	case isReported || areReportsPending || p.changed[drive.Id] != nil:
	case drive.State != clusterpb.Drive_FAILED:
		p.setState(drive, clusterpb.Drive_FAILED)
	case p.findSuccessor(drive) != nil && !p.mayHoldNeededShards(drive.Id) && !p.hasUndecodableExtent():
		p.setState(drive, clusterpb.Drive_REMOVED)
	}
}

// isSuperseded reports whether a drive has failed and a usable one has taken its directory.
func (o *Observation) isSuperseded(drive *clusterpb.Drive) bool {
	return drive.State == clusterpb.Drive_FAILED && o.Map.IsDriveUsable(o.findSuccessor(drive).GetId())
}

// findSuccessor returns the drive that has taken the directory of the failed drive, or nil. The successor has not
// failed, but may have been drained and removed since.
func (o *Observation) findSuccessor(drive *clusterpb.Drive) *clusterpb.Drive {
	for _, report := range o.getCurrentHeartbeat(drive.NodeId).GetDrives() {
		successor := o.Map.Drives[report.Id]
		if report.Path == drive.Path && successor != nil && successor.State != clusterpb.Drive_FAILED {
			return successor
		}
	}
	return nil
}

// hasUndecodableExtent reports whether the return of a failed drive might save data. A removed
// drive could not return.
func (o *Observation) hasUndecodableExtent() bool {
	for _, summary := range o.Summaries {
		for _, class := range summary.GetClasses() {
			if cluster.IsSealedData(class) && cluster.ComputeClassMargin(class, erasure.Geometry(class.Geometry).Slots()) < 0 {
				return true
			}
		}
	}
	return false
}

func (p *drivePlanner) setState(drive *clusterpb.Drive, state clusterpb.Drive_State) {
	next := drive.CloneVT()
	next.State = state
	next.ResumesDrain = drive.State == clusterpb.Drive_DRAINING && state == clusterpb.Drive_FAILED
	p.changed[drive.Id] = next
}

// mayHoldNeededShards reports whether the drive has a slot, or is the former drive of one that is not rebuilt.
func (p *drivePlanner) mayHoldNeededShards(driveID uint64) bool {
	if p.countSlots(driveID) > 0 {
		return true
	}
	for _, group := range p.Map.Groups {
		if slices.ContainsFunc(group.FormerDrives, func(former *clusterpb.FormerDrive) bool { return former.DriveId == driveID }) {
			return true
		}
	}
	return false
}

func (p *drivePlanner) countSlots(driveID uint64) int {
	if p.slotCounts == nil {
		p.slotCounts = CountSlots(p.Map)
	}
	return p.slotCounts[driveID]
}

// CountSlots returns, for each drive, the number of slots that it holds or is receiving.
func CountSlots(m *cluster.Map) map[uint64]int {
	slotCounts := make(map[uint64]int, len(m.Drives))
	for _, group := range m.Groups {
		for _, driveID := range group.DriveIds {
			slotCounts[driveID]++
		}
		if group.Move != nil {
			slotCounts[group.Move.DestinationDriveId]++
		}
	}
	return slotCounts
}
