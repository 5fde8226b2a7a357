package scrub

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/timing"
)

const (
	// inventoryIntervalPerExtent spaces the inventories of a large group, so that control serves four
	// rows per second and group however much is stored.
	inventoryIntervalPerExtent = 250 * time.Millisecond
	// inventoryPausePerSlot follows each inventory. Nodes start their rounds together, and those with many groups
	// would otherwise delay clients with a burst of listings.
	inventoryPausePerSlot = 5 * time.Millisecond
	// trimGracePeriod leaves the trimming of a new seal to its sealer. A seal that is further than that
	// in the future was stamped by a wrong clock.
	trimGracePeriod = 10 * time.Second
	// newestFileCount exceeds the number of extents that are written in one group at the same time.
	newestFileCount = 16
	// maxListedFileCount bounds the files of the listings that are in memory at once.
	maxListedFileCount = 256_000
)

// groupInventory is what the last inventory of a group left for the next.
type groupInventory struct {
	dueTime          time.Time
	lastMap          *cluster.Map    // Of followMap.
	online           erasure.SlotSet // In lastMap.
	returned         erasure.SlotSet // Came online after the last inventory.
	probedSealMs     map[int]int64   // By slot: the newest seal at its last probe.
	lostRecordCounts map[uint64]int  // By unrecoverable extent, once its records were reported.
}

func (s *Scrubber) runInventories(ctx context.Context) {
	inventories := map[uint32]*groupInventory{}
	lastMap := s.config.Source.Map()
	hasAnyDriveReturned := func(clusterMap *cluster.Map) (hasReturned bool) {
		for groupID, inventory := range inventories {
			hasReturned = inventory.followMap(clusterMap, groupID) || hasReturned
		}
		// A group has no entry before the first round after its maintainer has started or changed.
		for _, groupID := range clusterMap.ListMaintainedGroups(s.config.NodeID) {
			hasReturned = hasReturned || inventories[groupID] == nil && !findReturnedSlots(lastMap, clusterMap, groupID).IsEmpty()
		}
		lastMap = clusterMap
		return hasReturned
	}
	for s.waitForRound(ctx, inventoryRoundsPerPeriod, hasAnyDriveReturned) {
		groupIDs := s.config.Source.Map().ListMaintainedGroups(s.config.NodeID)
		maps.DeleteFunc(inventories, func(groupID uint32, _ *groupInventory) bool { return !slices.Contains(groupIDs, groupID) })
		lostRecordCount := 0
		for _, groupID := range groupIDs {
			if inventories[groupID] == nil {
				inventories[groupID] = &groupInventory{lastMap: &cluster.Map{}, probedSealMs: map[int]int64{}}
			}
			inventory := inventories[groupID]
			if inventory.followMap(s.config.Source.Map(), groupID); !time.Now().Before(inventory.dueTime) {
				s.logFailure(ctx, "compare shard files with the extent table", s.takeInventory(ctx, groupID, inventory))
				timing.Sleep(ctx, time.Duration(inventory.online.Count())*inventoryPausePerSlot)
			}
			for _, count := range inventory.lostRecordCounts {
				lostRecordCount += count
			}
		}
		s.metrics.lostRecords.Set(float64(lostRecordCount))
	}
}

// findReturnedSlots returns the slots of a group whose drives have come online, or were opened again, since the map earlier.
// Such a drive may have an old or a damaged filesystem. So may the destination of a move that has ended, which no inventory has
// listed since its first copy. The replacement of a lost drive has not returned: repair writes all its files.
func findReturnedSlots(earlier, current *cluster.Map, groupID uint32) (returned erasure.SlotSet) {
	group, earlierIDs := current.Groups[groupID], earlier.Groups[groupID].GetDriveIds()
	for slot := range current.FindOnlineSlots(group).All() {
		driveID := group.DriveIds[slot]
		wasOpen := earlier.IsDriveOnline(driveID) && earlier.Drives[driveID].OpeningId == current.Drives[driveID].OpeningId
		if earlierIDs == nil || earlierIDs[slot] == driveID && !wasOpen || earlier.Groups[groupID].GetMove().GetDestinationDriveId() == driveID {
			returned = returned.With(slot)
		}
	}
	return returned
}

// followMap makes the inventory due, and returns true, if a drive of the group has returned.
func (i *groupInventory) followMap(clusterMap *cluster.Map, groupID uint32) bool {
	returned := findReturnedSlots(i.lastMap, clusterMap, groupID)
	i.lastMap, i.online = clusterMap, clusterMap.FindOnlineSlots(clusterMap.Groups[groupID])
	if returned.IsEmpty() {
		return false
	}
	i.dueTime = time.Time{}
	i.returned = i.returned.Union(returned)
	return true
}

// takeInventory reads the rows before the listings: a slot that a sealed row calls complete has had
// its whole file since before the row was read.
func (s *Scrubber) takeInventory(ctx context.Context, groupID uint32, inventory *groupInventory) error {
	var rows []*clusterpb.Extent
	err := cluster.VisitExtentsWithTimeout(ctx, s.config.Table, cluster.ExtentQuery{GroupIDs: []uint32{groupID}}, callTimeout, func(row *clusterpb.Extent) error {
		if cluster.IsRebuiltByRepair(row) {
			rows = append(rows, row)
		}
		return nil
	})
	if err != nil || len(rows) == 0 {
		inventory.lostRecordCounts = nil
		return err
	}
	fileLengths, listErr := s.listFileLengths(ctx, groupID, rows)
	failures := []error{listErr}
	returned, probedSealMs := inventory.returned, maps.Clone(inventory.probedSealMs)
	slices.SortFunc(rows, func(a, b *clusterpb.Extent) int { return cmp.Compare(b.SealedMs, a.SealedMs) })
	for slot, lengths := range fileLengths {
		if lengths != nil {
			failures = append(failures, s.probeNewestFiles(ctx, inventory, rows, slot, lengths))
		}
	}
	lostRecordCounts, isRecorded := map[uint64]int{}, true
	for _, row := range rows {
		err := s.compareFileLengths(ctx, row, fileLengths)
		if isRecorded = isRecorded && err == nil; !errors.Is(err, cluster.ErrRevisionMismatch) {
			failures = append(failures, err)
		}
		failures = append(failures, s.checkSalvagedShards(ctx, row, fileLengths, !returned.IsEmpty()))
		if !row.Unrecoverable || row.State == clusterpb.Extent_QUARANTINED {
			continue
		}
		count, isReported := inventory.lostRecordCounts[row.Id]
		if !isReported {
			inspection, err := s.inspectExtent(ctx, row)
			count, isReported, failures = len(inspection.LostRecords), err == nil, append(failures, err)
		}
		if isReported {
			lostRecordCounts[row.Id] = count
		}
	}
	inventory.lostRecordCounts = lostRecordCounts
	if !isRecorded { // The next round repeats the listings and the probes.
		inventory.returned, inventory.probedSealMs = returned, probedSealMs
	} else if listErr == nil {
		period := cluster.Duration(s.config.Source.Map().Settings().ScrubPeriodMs)
		inventory.dueTime = time.Now().Add(min(time.Duration(len(rows))*inventoryIntervalPerExtent, period/4))
	}
	return errors.Join(failures...)
}

// slotLengths holds, by extent ID, the block counts of one slot's files that differ from those of their rows. An absent file has zero.
type slotLengths map[uint64]uint32

func (l slotLengths) getBlockCount(row *clusterpb.Extent) uint32 {
	if blockCount, differs := l[row.Id]; differs {
		return blockCount
	}
	return row.BlockCount
}

// listFileLengths compares the files of each slot with rows. The entry of a slot that was not listed is nil.
func (s *Scrubber) listFileLengths(ctx context.Context, groupID uint32, rows []*clusterpb.Extent) ([]slotLengths, error) {
	clusterMap := s.config.Source.Map()
	group := clusterMap.Groups[groupID]
	fileLengths, failures := make([]slotLengths, len(group.DriveIds)), make([]error, len(group.DriveIds))
	var listings errgroup.Group
	listings.SetLimit(max(maxListedFileCount/len(rows), 1))
	for slot := range clusterMap.FindOnlineSlots(group).All() {
		listings.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, callTimeout)
			defer cancel()
			var files []drive.ShardFile
			if files, failures[slot] = s.config.Drives.ListShardFiles(ctx, drive.LocateDrive(clusterMap, group.DriveIds[slot]), groupID); failures[slot] == nil {
				fileLengths[slot] = compareFiles(rows, files, slot)
			}
			return nil
		})
	}
	return fileLengths, errors.Join(listings.Wait(), errors.Join(failures...))
}

func compareFiles(rows []*clusterpb.Extent, files []drive.ShardFile, slot int) slotLengths {
	blockCounts, lengths := make(map[uint64]uint32, len(files)), slotLengths{}
	for _, file := range files {
		if file.Slot == slot {
			blockCounts[file.ExtentID] = file.BlockCount
		}
	}
	for _, row := range rows {
		if blockCounts[row.Id] != row.BlockCount {
			lengths[row.Id] = blockCounts[row.Id]
		}
	}
	return lengths
}

// probeNewestFiles sets the length to zero for those of a slot's newest files that lack their last block.
// A file that was open at the time of a rollback includes preallocated space, so its length can equal
// the sealed one. Each file is probed once after its seal, and the newest again when their drive has returned.
// That of a provisional seal is never trimmed and has no time of its seal, so every inventory probes it.
// rows are ordered newest first.
func (s *Scrubber) probeNewestFiles(ctx context.Context, inventory *groupInventory, rows []*clusterpb.Extent, slot int, fileLengths slotLengths) error {
	probedSealMs, wasProbed := inventory.probedSealMs[slot]
	remainingCount := 0
	if inventory.returned.Contains(slot) {
		remainingCount = newestFileCount
	}
	for _, row := range rows {
		isDue := fileLengths.getBlockCount(row) == row.BlockCount && (remainingCount > 0 || wasProbed && row.SealedMs > probedSealMs)
		if row.HasProvisionalSeal {
			isDue = fileLengths.getBlockCount(row) >= row.BlockCount && findCompleteSlots(row).Contains(slot)
		}
		if !isDue {
			continue
		}
		probeContext, cancel := context.WithTimeout(ctx, windowTimeout)
		states, err := s.config.Drives.Verify(probeContext, drive.ClassScrub, drive.LocateShard(s.config.Source.Map(), row.Id, slot), row.BlockCount-1, 1)
		cancel()
		if err != nil {
			return err
		}
		if !states.AllValid() {
			fileLengths[row.Id] = 0
		}
		remainingCount--
	}
	inventory.returned = inventory.returned.Without(slot)
	inventory.probedSealMs[slot] = min(rows[0].SealedMs, s.config.Now().UnixMilli())
	return nil
}

// compareFileLengths marks the slots whose file is absent or short. A file that is too long was not
// trimmed after the seal, or was rolled back to a time when its length included unwritten space, so it
// is verified before it is trimmed.
func (s *Scrubber) compareFileLengths(ctx context.Context, row *clusterpb.Extent, fileLengths []slotLengths) error {
	var damaged, untrimmed erasure.SlotSet
	for slot := range findCompleteSlots(row).All() {
		switch length := fileLengths[slot].getBlockCount(row); {
		case fileLengths[slot] == nil:
		case length < row.BlockCount:
			damaged = damaged.With(slot)
		case row.Unrecoverable && row.MeasuredMs == 0: // The collector has yet to move out the records beyond the seal.
		case length > row.BlockCount && s.config.Now().Sub(time.UnixMilli(row.SealedMs)).Abs() > trimGracePeriod:
			untrimmed = untrimmed.With(slot)
		}
	}
	if row.HasProvisionalSeal { // Its files may hold further stripes, so none is trimmed.
		return s.reportProvisionalDamage(ctx, row, damaged)
	}
	var result verification
	if !untrimmed.IsEmpty() {
		result = s.verifySlots(ctx, row, untrimmed)
	}
	if damaged = damaged.Union(result.damaged); damaged.Union(untrimmed).IsEmpty() {
		return nil
	}

	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if !damaged.IsEmpty() {
		// After any change of the row, such as its deletion, the next inventory looks again.
		marked := row.CloneVT()
		marked.SetMissingSlots(marked.MissingSlots().Union(damaged))
		if _, err := s.config.Table.UpdateExtent(ctx, marked); err != nil {
			return fmt.Errorf("mark slots %v of extent %#x missing: %w", damaged, row.Id, err)
		}
		s.logDamage(row, damaged)
	}
	return s.trimFiles(ctx, row, untrimmed.Subtract(result.damaged.Union(result.unresponsive)))
}

// checkSalvagedShards returns the salvaged slots whose files have shrunk to repair, or all of them if a drive has
// returned, which may hold blocks of a lost stripe again.
func (s *Scrubber) checkSalvagedShards(ctx context.Context, row *clusterpb.Extent, fileLengths []slotLengths, hasDriveReturned bool) error {
	var retried erasure.SlotSet
	for _, shard := range row.SalvagedShards {
		if lengths := fileLengths[shard.Slot]; hasDriveReturned || lengths != nil && lengths.getBlockCount(row) < shard.BlockCount {
			retried = retried.With(int(shard.Slot))
		}
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return cluster.RetrySalvagedSlots(ctx, s.config.Table, row, retried)
}

// reportProvisionalDamage reports the damaged slots unless row has changed: a shorter final seal trims every file.
func (s *Scrubber) reportProvisionalDamage(ctx context.Context, row *clusterpb.Extent, damaged erasure.SlotSet) error {
	if damaged.IsEmpty() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	current, err := s.config.Table.GetExtent(ctx, row.Id)
	if err == nil && current.Revision == row.Revision {
		s.config.Table.ReportDamage(row.Id, damaged)
		s.logDamage(row, damaged)
	}
	return err
}

// trimFiles shortens the files of slots, if two sites agree on the block count of row and permit deletions.
func (s *Scrubber) trimFiles(ctx context.Context, row *clusterpb.Extent, slots erasure.SlotSet) error {
	if slots.IsEmpty() {
		return nil
	}
	state, err := s.config.Table.ReadDeletionState(ctx, cluster.ExtentGroupID(row.Id), []uint64{row.Id})
	if errors.Is(err, cluster.ErrDeletionsSuspended) {
		return nil
	}
	if err != nil || state.Extents[row.Id].GetBlockCount() != row.BlockCount {
		return err
	}
	for slot := range slots.All() {
		if err := s.config.Drives.Trim(ctx, drive.LocateShard(s.config.Source.Map(), row.Id, slot), row.BlockCount); err != nil {
			return err
		}
	}
	return nil
}
