package schedule

import (
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/placement"
	"github.com/tristore/tristore/internal/release"
)

// indexFormerBytes returns the bytes of each former slot of report, which may be nil.
func indexFormerBytes(report *clusterpb.DriveReport) map[placement.SlotID]uint64 {
	if len(report.GetFormerSlots()) == 0 {
		return nil
	}
	formerBytes := map[placement.SlotID]uint64{}
	for _, former := range report.FormerSlots {
		formerBytes[placement.SlotID{Group: former.GroupId, Slot: int(former.Slot)}] = former.Bytes
	}
	return formerBytes
}

// countReclaimableBytes returns the space that the drive of report, which may be nil, can free for a rebuild. The report
// can be older than the map, so only the slots whose successors are still online count.
func (o *Observation) countReclaimableBytes(report *clusterpb.DriveReport) (byteCount uint64) {
	if !o.Map.Supports(release.ReclaimedSlots) || o.Map.AreDeletionsSuspended() {
		return 0
	}
	for _, former := range report.GetFormerSlots() {
		group, slot := o.Map.Groups[former.GroupId], int(former.Slot)
		if slot < len(group.GetDriveIds()) && group.DriveIds[slot] != report.Id && o.Map.IsDriveOnline(group.DriveIds[slot]) {
			byteCount += former.ReclaimableBytes
		}
	}
	return byteCount
}

// countRebuildBytes returns, by drive, the bytes that rebuilds and their moves have yet to write.
func (o *Observation) countRebuildBytes() map[uint64]int64 {
	rebuildBytes := map[uint64]int64{}
	for _, group := range o.Map.Groups {
		for slot, byteCount := range o.countMissingBytes(group) {
			rebuildBytes[group.DriveIds[slot]] += byteCount
		}
		if group.Move != nil && o.isRebuildMove(group) {
			rebuildBytes[group.Move.DestinationDriveId] += int64(o.countUncopiedBlocks(group)) * drive.BlockSize
		}
	}
	return rebuildBytes
}

// lacksRebuildSpace reports whether the drive of report must, and can, delete the files of a former slot for its rebuilds.
func (p *drivePlanner) lacksRebuildSpace(report *clusterpb.DriveReport) bool {
	if p.countReclaimableBytes(report) == 0 {
		return false
	}
	if p.rebuildBytes == nil {
		p.rebuildBytes = p.countRebuildBytes()
	}
	return p.rebuildBytes[report.Id] > max(0, countRepairableBytes(report))
}
