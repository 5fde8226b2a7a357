package repair

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/maintenance"
)

// staleFileState is what control has shown about a file whose slot belongs to another drive.
type staleFileState struct{ hasExtent, isReclaimable bool }

type formerSlotID struct {
	driveID uint64
	groupID uint32
	slot    int
}

// formerSlot holds the files that a drive keeps of one slot that belongs to another.
type formerSlot struct {
	formerSlotID
	// quarantine and fileBytes have the reclaimable files. They never change.
	quarantine maintenance.FileQuarantine
	fileBytes  map[drive.Shard]uint64
	// The mutex of the table guards these.
	totalBytes, reclaimableBytes uint64
}

// formerSlotTable passes the results of the last sweep to the heartbeats and to reclaimSpace.
type formerSlotTable struct {
	mutex sync.Mutex
	slots []*formerSlot
}

// publishFormerSlots replaces the table's slots by those of the sweep that has just ended.
func (s *sweeper) publishFormerSlots() {
	slots := map[formerSlotID]*formerSlot{}
	for shard, blockCount := range s.staleFiles {
		state := s.fileStates[shard]
		if !state.hasExtent {
			continue
		}
		id := formerSlotID{shard.DriveID, cluster.ExtentGroupID(shard.ExtentID), shard.Slot}
		if slots[id] == nil {
			slots[id] = &formerSlot{formerSlotID: id, quarantine: maintenance.FileQuarantine{}, fileBytes: map[drive.Shard]uint64{}}
		}
		former, byteCount := slots[id], uint64(blockCount)*drive.BlockSize
		former.totalBytes += byteCount
		if start, hasBegun := s.quarantine[shard]; hasBegun && state.isReclaimable {
			former.quarantine[shard], former.fileBytes[shard] = start, byteCount
			former.reclaimableBytes += byteCount
		}
	}
	s.formerSlots.mutex.Lock()
	defer s.formerSlots.mutex.Unlock()
	s.formerSlots.slots = slices.SortedFunc(maps.Values(slots), func(a, b *formerSlot) int {
		return cmp.Or(cmp.Compare(a.groupID, b.groupID), cmp.Compare(a.slot, b.slot))
	})
}

// selectReclaimable returns, by ID of each drive that lacks space for its rebuilds, one slot whose successor is online.
func (t *formerSlotTable) selectReclaimable(clusterMap *cluster.Map) map[uint64]*formerSlot {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	selected := map[uint64]*formerSlot{}
	for _, former := range t.slots {
		if clusterMap.Drives[former.driveID].GetLacksRebuildSpace() && former.reclaimableBytes > 0 &&
			clusterMap.FindOnlineSlots(clusterMap.Groups[former.groupID]).Contains(former.slot) {
			selected[former.driveID] = cmp.Or(selected[former.driveID], former)
		}
	}
	return selected
}

// recordReclamation withdraws former until the next sweep, which lists the files that remain.
func (t *formerSlotTable) recordReclamation(former *formerSlot, deletedBytes uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	former.totalBytes -= deletedBytes
	former.reclaimableBytes = 0
}

// AddFormerSlots returns copies of reports with the former slots of their drives.
func (s *Service) AddFormerSlots(reports []*clusterpb.DriveReport) []*clusterpb.DriveReport {
	s.formerSlots.mutex.Lock()
	defer s.formerSlots.mutex.Unlock()
	reports = slices.Clone(reports)
	for index, original := range reports {
		report := original.CloneVT()
		for _, former := range s.formerSlots.slots {
			if former.driveID == report.Id && former.totalBytes > 0 {
				report.FormerSlots = append(report.FormerSlots, &clusterpb.FormerSlot{
					GroupId: former.groupID, Slot: uint32(former.slot), Bytes: former.totalBytes, ReclaimableBytes: former.reclaimableBytes,
				})
			}
		}
		reports[index] = report
	}
	return reports
}
