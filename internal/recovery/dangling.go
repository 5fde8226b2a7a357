package recovery

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/maintenance/audit"
	"github.com/tristore/tristore/internal/timing"
)

// The listings of shard files cover at most this many placement groups, or drives, at once.
const (
	maxConcurrentGroups = 32
	maxConcurrentDrives = 256
)

// DanglingKey is a key with a version or a part whose data is deleted.
type DanglingKey struct {
	Bucket string `json:"bucket"`
	Key    string `json:"key"`
}

// reportDanglingKeys audits the whole index, and repairs what it can. The recovered rows can precede the deletion of their extents, and so can the
// extent table, so the shard files decide whether an extent exists.
func (c *Client) reportDanglingKeys(ctx context.Context, report *Report) error {
	table, isUnchecked, err := c.findExtentsWithoutFiles(ctx)
	if err != nil {
		return fmt.Errorf("compare the extent table with the drives: %w", err)
	}
	auditor := audit.Coordinator{Transport: c.transport, Index: c.index, Control: c.control}
	incarnation := c.control.Map().Header.RecoveryIncarnation
	entries, err := auditor.ListDangling(ctx, incarnation, table.listOmitted())
	if err == nil && len(entries) > 0 {
		c.reportProgress("%d records are in deleted extents; searching for their repacked copies", len(entries))
		if err := c.repairDanglingEntries(ctx, entries, table, report); err != nil {
			return err
		}
		entries, err = auditor.ListDangling(ctx, incarnation, table.listOmitted())
	}
	if err != nil {
		return fmt.Errorf("audit the index: %w", err)
	}
	if err := c.quarantineFreedExtents(ctx, table, entries); err != nil {
		return fmt.Errorf("quarantine the deleted extents: %w", err)
	}
	var keys []DanglingKey
	for _, entry := range entries {
		if table.isUndecided[entry.ExtentID] {
			isUnchecked[cluster.ExtentGroupID(entry.ExtentID)] = true
			continue
		}
		keys = append(keys, DanglingKey{Bucket: formatBucket(c.control.Map(), entry.BucketID), Key: entry.Key})
	}
	report.DanglingKeys, report.UncheckedGroupCount = slices.Compact(keys), len(isUnchecked)
	return nil
}

// repairDanglingEntries repeats the relocations and the deletions that have freed the extents of entries.
func (c *Client) repairDanglingEntries(ctx context.Context, entries []audit.DanglingEntry, table filteredTable, report *Report) error {
	extentReader := c.newExtentReader()
	defer extentReader.Close()
	search, err := c.searchCopies(ctx, extentReader, entries, table)
	if err != nil {
		return fmt.Errorf("search for repacked copies: %w", err)
	}
	if err := c.relocateToRepackedCopies(ctx, extentReader, search); err != nil {
		return fmt.Errorf("repeat the lost relocations: %w", err)
	}
	if report.DeletedKeys, err = c.repeatDeletions(ctx, search); err != nil {
		return fmt.Errorf("repeat the lost deletions: %w", err)
	}
	return nil
}

// filteredTable omits the extents that may be deleted from the results of GetExtents.
type filteredTable struct {
	cluster.ExtentTable
	isDeleted map[uint64]bool
	// isUndecided holds the extents that lack files, and that only silent drives or a final seal could show to be readable.
	isUndecided map[uint64]bool
}

func (t filteredTable) isOmitted(extentID uint64) bool {
	return t.isDeleted[extentID] || t.isUndecided[extentID]
}

func (t filteredTable) listOmitted() []uint64 {
	extentIDs := slices.AppendSeq(slices.Collect(maps.Keys(t.isDeleted)), maps.Keys(t.isUndecided))
	return slices.DeleteFunc(extentIDs, func(extentID uint64) bool { return !t.isOmitted(extentID) })
}

// classifyExtent records whether row may be deleted. Of the listed slots of its group, those in present have blocks of it.
// A drive that was offline during a deletion keeps its file. An extent that lacks files is omitted unless the others decode it, whatever its row states.
func (t filteredTable) classifyExtent(row *clusterpb.Extent, group *clusterpb.Group, present, listed erasure.SlotSet) {
	absent := listed.Subtract(present)
	if row.BlockCount == 0 && present.IsEmpty() || row.BlockCount > 0 && provesDeletion(row, present, absent) {
		t.isDeleted[row.Id] = true
		return
	}
	var isUndecided bool
	if geometry := erasure.Geometry(row.Geometry); row.BlockCount > 0 {
		isUndecided = !absent.Intersect(geometry.Slots()).IsEmpty() && !geometry.IsDecodable(present)
	} else {
		isUndecided = !erasure.CanGroupAcknowledge(len(group.DriveIds), cluster.SelectSlots(group, func(uint64) bool { return true }).Subtract(absent))
	}
	if isUndecided {
		t.isUndecided[row.Id] = true
	}
}

func (t filteredTable) GetExtents(ctx context.Context, extentIDs []uint64) ([]*clusterpb.Extent, error) {
	rows, err := t.ExtentTable.GetExtents(ctx, extentIDs)
	return slices.DeleteFunc(rows, func(row *clusterpb.Extent) bool { return t.isOmitted(row.Id) }), err
}

// findExtentsWithoutFiles returns a table without the object extents whose shard files may be deleted, and the
// placement groups for which too few drives answer to tell.
func (c *Client) findExtentsWithoutFiles(ctx context.Context) (table filteredTable, isUnchecked map[uint32]bool, err error) {
	table, isUnchecked = filteredTable{c.control, map[uint64]bool{}, map[uint64]bool{}}, map[uint32]bool{}
	clusterMap := c.control.Map()
	otherDrives := c.findNonMemberDrives(ctx, clusterMap)
	var mutex sync.Mutex
	var checks errgroup.Group
	checks.SetLimit(maxConcurrentGroups)
	for _, group := range clusterMap.Groups {
		checks.Go(func() error {
			var rows []*clusterpb.Extent // They precede the listing, because a later extent can gain its files after it.
			err := cluster.VisitExtents(ctx, c.control, cluster.ExtentQuery{GroupIDs: []uint32{group.Id}}, func(row *clusterpb.Extent) error {
				isAbandoned := row.State == clusterpb.Extent_OPEN && row.Epoch <= clusterMap.Header.CollectableEpoch
				if (row.BlockCount > 0 || isAbandoned) && !cluster.IsRecoveryExtent(row.Id) {
					rows = append(rows, row)
				}
				return nil
			})
			if err != nil || len(rows) == 0 {
				return err
			}
			holders, listed, isConclusive := c.listShardHolders(ctx, clusterMap, group, otherDrives[group.Id])
			mutex.Lock()
			defer mutex.Unlock()
			if !isConclusive {
				isUnchecked[group.Id] = true
				return ctx.Err()
			}
			for _, row := range rows {
				table.classifyExtent(row, group, holders[row.Id], listed)
			}
			return nil
		})
	}
	err = checks.Wait()
	return table, isUnchecked, err
}

// findNonMemberDrives returns, by group ID, the drives that have files of a placement group without a slot in it. If control
// has lost the move of a slot, such a drive has the only files, which its node copies back.
func (c *Client) findNonMemberDrives(ctx context.Context, clusterMap *cluster.Map) map[uint32][]drive.Address {
	addresses := map[uint32][]drive.Address{}
	var mutex sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentDrives)
	for driveID := range clusterMap.Drives {
		if !clusterMap.IsDriveOnline(driveID) {
			continue
		}
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, callTimeout)
			defer cancel()
			address := drive.LocateDrive(clusterMap, driveID)
			groupIDs, _ := c.drives.ListGroups(ctx, address) // The files of a silent drive cannot be read either.
			mutex.Lock()
			defer mutex.Unlock()
			for _, groupID := range groupIDs {
				if !slices.Contains(clusterMap.Groups[groupID].GetDriveIds(), driveID) {
					addresses[groupID] = append(addresses[groupID], address)
				}
			}
			return nil
		})
	}
	_ = calls.Wait() // No call returns an error.
	return addresses
}

// listShardHolders returns, by extent ID, the slots with blocks on the drives of group or on otherDrives, and the slots
// whose drives were listed. It repeats the other listings for callTimeout, until half of the slots are listed.
func (c *Client) listShardHolders(
	ctx context.Context, clusterMap *cluster.Map, group *clusterpb.Group, otherDrives []drive.Address,
) (holders map[uint64]erasure.SlotSet, listed erasure.SlotSet, isConclusive bool) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	holders = map[uint64]erasure.SlotSet{}
	var mutex sync.Mutex
	listFiles := func(address drive.Address, slots erasure.SlotSet) {
		files, err := c.drives.ListShardFiles(ctx, address, group.Id)
		if err != nil {
			return
		}
		mutex.Lock()
		defer mutex.Unlock()
		listed = listed.Union(slots)
		for _, file := range files {
			if file.BlockCount > 0 { // A crash, or a write that found no space, can leave an empty file.
				holders[file.ExtentID] = holders[file.ExtentID].With(file.Slot)
			}
		}
	}
	for {
		var calls sync.WaitGroup
		for slot := range c.control.Map().FindOnlineSlots(group).Subtract(listed).All() {
			calls.Go(func() { listFiles(drive.LocateDrive(clusterMap, group.DriveIds[slot]), erasure.SlotSet{}.With(slot)) })
		}
		for _, address := range otherDrives {
			calls.Go(func() { listFiles(address, erasure.SlotSet{}) })
		}
		calls.Wait()
		if isConclusive = 2*listed.Count() >= len(group.DriveIds); isConclusive || !timing.Sleep(ctx, pollInterval) {
			return holders, listed, isConclusive
		}
	}
}
