package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/maintenance/repair/repairpb"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/rpc"
)

const (
	// taskTimeout bounds one attempt. The next attempt keeps the units that were written.
	taskTimeout = 30 * time.Minute
	// copyPriority places every copy after every rebuild, whose priority is its margin.
	copyPriority = erasure.MaxWidth + 1
	// quarantinedPriority is that of an extent that only undelete and older recovery points need.
	quarantinedPriority = copyPriority - 1
)

// errDamageReported ends a task whose slot needs another pass. Any read of a block that is not yet rebuilt causes it.
var errDamageReported = errors.New("damage was reported during the rebuild")

// errLostStripe reports a rebuild that has written every decodable unit of an extent with a lost stripe, and is not recorded as salvaged.
var errLostStripe = errors.New("the extent has a lost stripe")

// task is the next step for one extent. An extent has one task at a time: each finished one raises
// its margin, which may put other extents first, and adds local sources for the next.
type task struct {
	row               *clusterpb.Extent
	group             *clusterpb.Group
	online            erasure.SlotSet
	slot              int
	secondarySlots    erasure.SlotSet // Other missing slots, which can share its source reads.
	firstBlock        uint32          // The destination has acknowledged the blocks before it to the writer.
	destination       drive.Address
	isCopy            bool // The destination is that of the group's move.
	priority          int32
	class             drive.Class
	minBytesPerSecond uint64 // For the whole slot.
}

// planTask returns nil if nothing can be done for row. After failures, failureCount selects another
// step, so that one bad destination does not block the others.
func planTask(clusterMap *cluster.Map, row *clusterpb.Extent, failureCount int) *task {
	group := clusterMap.Groups[cluster.ExtentGroupID(row.Id)]
	if !cluster.IsRebuiltByRepair(row) || group == nil {
		return nil
	}
	t := &task{row: row, group: group, online: clusterMap.FindOnlineSlots(group), class: drive.ClassRepair}
	slots := slices.Collect(findRebuildableSlots(row, t.online).All())
	stepCount := len(slots)
	if move := group.Move; move != nil && row.CopiedMoveId != move.Id && clusterMap.IsDriveOnline(move.DestinationDriveId) {
		stepCount++
	}
	if stepCount == 0 {
		return nil
	}
	if step := failureCount % stepCount; step == len(slots) {
		t.isCopy, t.slot, t.priority = true, int(group.Move.Slot), copyPriority
		t.destination = drive.LocateDrive(clusterMap, group.Move.DestinationDriveId)
		if t.restoresShard() {
			t.priority, t.class = computeUrgency(row, t.online)
		} else if clusterMap.Supports(release.BackgroundOrder) {
			t.class = drive.ClassMove
		}
		return t
	}
	// Extents start at different slots, so that all replaced drives of a group are written at once.
	// The slot that needs the fewest source blocks raises the margin soonest.
	available := t.online.Subtract(row.MissingSlots())
	needsPartialSums := func(slot int) bool { return !erasure.Geometry(row.Geometry).CanDecodeLocally(slot, available) }
	countSourceBlocks := func(slot int) uint64 {
		sourceCount := erasure.SiteCount - 1
		if needsPartialSums(slot) {
			sourceCount = max(erasure.Geometry(row.Geometry).DataShards(), erasure.SiteCount)
		}
		return uint64(sourceCount) * uint64(row.BlockCount-row.CountAcknowledgedBlocks(slot))
	}
	candidates := slots
	if failureCount == 0 {
		cheapest := slices.MinFunc(slots, func(a, b int) int { return cmp.Compare(countSourceBlocks(a), countSourceBlocks(b)) })
		candidates = slices.DeleteFunc(slices.Clone(slots), func(slot int) bool { return countSourceBlocks(slot) > countSourceBlocks(cheapest) })
	}
	t.slot = candidates[(uint64(failureCount%stepCount)+row.Id)%uint64(len(candidates))]
	t.destination = drive.LocateDrive(clusterMap, group.DriveIds[t.slot])
	t.priority, t.class = computeUrgency(row, t.online)
	t.firstBlock = row.CountAcknowledgedBlocks(t.slot)
	if needsPartialSums(t.slot) && t.firstBlock == 0 {
		t.secondarySlots = selectSecondarySlots(erasure.SlotSetOf(slots...).Without(t.slot), t.slot, t.online)
	}
	return t
}

// selectSecondarySlots returns those of missing that are decoded together with slot. One in another site costs a second
// transfer between sites. That is worthwhile in an outage, in which its own rebuild would read k shards too.
func selectSecondarySlots(missing erasure.SlotSet, slot int, online erasure.SlotSet) erasure.SlotSet {
	site := erasure.SlotSite(slot)
	local := missing.InSite(site).Lowest(maxSecondarySlots)
	if countSites(online) == erasure.SiteCount {
		return local
	}
	return local.Union(missing.OutsideSite(site).Lowest(maxSecondarySlots - local.Count()))
}

func findRebuildableSlots(row *clusterpb.Extent, online erasure.SlotSet) erasure.SlotSet {
	return row.UnrepairedSlots().Intersect(erasure.Geometry(row.Geometry).Slots()).Intersect(online)
}

// restoresShard is false for the copy of a shard that its slot has.
func (t *task) restoresShard() bool { return t.row.MissingSlots().Contains(t.slot) }

// computeUrgency returns the priority and the class of a rebuild.
func computeUrgency(row *clusterpb.Extent, online erasure.SlotSet) (int32, drive.Class) {
	geometry, available := erasure.Geometry(row.Geometry), online.Subtract(row.MissingSlots())
	switch margin := int32(geometry.Margin(available)); {
	case row.State == clusterpb.Extent_QUARANTINED:
		return quarantinedPriority, drive.ClassRepair
	case int(margin) <= max(geometry.OutageMargin()/2, 1):
		return margin, drive.ClassRepairCritical
	case !geometry.IsDurable(available):
		return margin, drive.ClassRepairUrgent
	default:
		return margin, drive.ClassRepair
	}
}

// buildRequest takes the sources and the urgency from the current map, and not from the time of planning.
func (t *task) buildRequest(clusterMap *cluster.Map, progress *repairpb.RebuildResponse) *repairpb.RebuildRequest {
	online, priority, class := clusterMap.FindOnlineSlots(t.group), t.priority, t.class
	if t.restoresShard() {
		priority, class = computeUrgency(t.row, online)
	}
	target := &repairpb.Target{
		ExtentId: t.row.Id, Geometry: t.row.Geometry, Slot: uint32(t.slot), Class: uint32(class), Priority: priority,
		DriveIds: make([]uint64, len(t.group.DriveIds)), NodeIds: make([]uint32, len(t.group.DriveIds)),
	}
	if clusterMap.Supports(release.BackgroundOrder) {
		target.MinBytesPerSecond = t.minBytesPerSecond
	}
	for slot := range online.All() {
		address := drive.LocateDrive(clusterMap, t.group.DriveIds[slot])
		target.DriveIds[slot], target.NodeIds[slot] = address.DriveID, address.NodeID
	}
	request := &repairpb.RebuildRequest{
		Target: target, DestinationDriveId: t.destination.DriveID, GroupGeneration: t.group.Generation,
		FirstBlock: progress.NextBlock, BlockCount: t.row.BlockCount, HasLostStripe: progress.HasLostStripe,
	}
	request.SetMissingSlots(t.row.MissingSlots())
	request.SetSecondarySlots(progress.SecondarySlots())
	return request
}

// rebuildShard calls the destination once per time slice, and returns the total of the responses.
func (s *Service) rebuildShard(ctx context.Context, t *task) (*repairpb.RebuildResponse, error) {
	total := &repairpb.RebuildResponse{NextBlock: t.firstBlock}
	if !erasure.Geometry(t.row.Geometry).Slots().Contains(t.slot) { // A two-site extent has nothing to copy in its excluded site.
		return total, nil
	}
	total.SetSecondarySlots(t.secondarySlots)
	progress := s.newProgressShare(t.isCopy)
	defer progress.setProgress(0, 0)
	for total.NextBlock < t.row.BlockCount {
		progress.setProgress(total.NextBlock, 1+total.SecondarySlots().Count())
		response, err := rebuildMethod.Call(ctx, s.config.Transport, t.destination.NodeID, rpc.LaneRepair, t.buildRequest(s.config.Source.Map(), total))
		if err != nil {
			return nil, err
		}
		total.NextBlock, total.HasLostStripe = response.NextBlock, total.HasLostStripe || response.HasLostStripe
		total.UndecodableBlockCount += response.UndecodableBlockCount
		total.LostBlockCount += response.LostBlockCount
		total.FileBlockCount = response.FileBlockCount
		total.SetSecondarySlots(total.SecondarySlots().Intersect(response.SecondarySlots()))
	}
	return total, nil
}

// checkAcknowledgedPrefix makes t start at block 0 if the file was rolled back or deleted. It first removes the prefix from
// the row, because a rebuild can restore the last block of the prefix and fail to restore an earlier one.
func (s *Service) checkAcknowledgedPrefix(ctx context.Context, t *task) error {
	if t.firstBlock == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	states, err := s.drives.Verify(ctx, t.class, drive.Shard{Address: t.destination, ExtentID: t.row.Id, Slot: t.slot}, t.firstBlock-1, 1)
	if err != nil || states.AllValid() {
		return err
	}
	t.firstBlock = 0
	_, err = cluster.ModifyExtent(ctx, s.config.Table, t.row, func(row *clusterpb.Extent) bool {
		row.InvalidateSlots(erasure.SlotSetOf(t.slot))
		return true
	})
	return err
}

// runTask returns the extent's new row, or nil if it no longer exists.
func (s *Service) runTask(ctx context.Context, t *task) (*clusterpb.Extent, error) {
	ctx, cancel := context.WithTimeout(ctx, taskTimeout)
	defer cancel()
	if err := s.checkAcknowledgedPrefix(ctx, t); err != nil {
		return t.row, fmt.Errorf("check the acknowledged prefix: %w", err)
	}
	response, err := s.rebuildShard(ctx, t)
	if err != nil {
		return t.row, err
	}
	t.secondarySlots = response.SecondarySlots()
	s.config.Hook.Reach(PointBeforeRecord)
	isComplete := response.UndecodableBlockCount == 0
	isSalvaged := !isComplete && response.LostBlockCount == response.UndecodableBlockCount && s.config.Source.Map().Supports(release.SalvagedShards)
	row, err := cluster.ModifyExtent(ctx, s.config.Table, t.row, func(row *clusterpb.Extent) bool {
		isMarked := response.HasLostStripe && t.row.State != clusterpb.Extent_OPEN && markUnrecoverable(row)
		return (isComplete || isSalvaged) && t.recordCompletion(s.config.Source.Map(), row, response) || isMarked
	})
	switch {
	case errors.Is(err, cluster.ErrExtentNotFound):
		return nil, nil
	case err != nil:
		return t.row, fmt.Errorf("record result: %w", err)
	case isSalvaged:
		s.config.Logger.Warn("shard was rebuilt without its undecodable stripes", "extent_id", row.Id, "slot", t.slot, "block_count", response.LostBlockCount)
	case !isComplete && response.HasLostStripe:
		return row, fmt.Errorf("%w: %w: %d blocks", errLostStripe, erasure.ErrTooFewShards, response.UndecodableBlockCount)
	case !isComplete:
		return row, fmt.Errorf("%w: %d blocks", erasure.ErrTooFewShards, response.UndecodableBlockCount)
	case !t.isCopy && cluster.FindSlotsReportedAfter(row, t.row.Revision).Contains(t.slot):
		return row, errDamageReported
	}
	return row, nil
}

// markUnrecoverable makes the collector search the index and move the readable records out. It reports whether row has changed.
func markUnrecoverable(row *clusterpb.Extent) bool {
	if row.Unrecoverable {
		return false
	}
	row.Unrecoverable, row.MeasuredMs = true, 0
	row.RepackReason = clusterpb.RepackReason_UNASSESSED // Until the search, no object is known to be lost.
	return true
}

// recordCompletion modifies row unless the group, the length or the acknowledged prefix has changed. clusterMap is at least as new as row,
// and a later slot change gives the row a new revision, which rejects the update. response lacks at most lost stripes.
func (t *task) recordCompletion(clusterMap *cluster.Map, row *clusterpb.Extent, response *repairpb.RebuildResponse) bool {
	group, isSalvaged := clusterMap.Groups[t.group.Id], response.UndecodableBlockCount > 0
	switch {
	case group.Generation != t.group.Generation || row.BlockCount != t.row.BlockCount || row.CountAcknowledgedBlocks(t.slot) < t.firstBlock:
		return false
	case t.isCopy && group.Move.EqualVT(t.group.Move):
		row.CopiedMoveId, row.IsCopySalvaged = group.Move.Id, isSalvaged
		return true
	case t.isCopy || group.DriveIds[t.slot] != t.destination.DriveID:
		return false
	case isSalvaged:
		// Every read of the lost stripe reports damage, so only a scrub can show that this pass has missed some.
		if row.ScrubbedMs != t.row.ScrubbedMs || !row.UnrepairedSlots().Contains(t.slot) {
			return false
		}
		row.SalvagedShards = append(row.SalvagedShards, &clusterpb.SalvagedShard{Slot: uint32(t.slot), BlockCount: min(response.FileBlockCount, row.BlockCount)})
		return true
	default:
		for slot := range t.secondarySlots.With(t.slot).Subtract(cluster.FindSlotsReportedAfter(row, t.row.Revision)).All() {
			if group.DriveIds[slot] == t.group.DriveIds[slot] {
				row.SetMissingSlots(row.MissingSlots().Without(slot))
				row.RemoveSalvagedShards(erasure.SlotSetOf(slot))
			}
		}
		row.Unrecoverable = row.Unrecoverable && !row.MissingSlots().IsEmpty()
		return true
	}
}
