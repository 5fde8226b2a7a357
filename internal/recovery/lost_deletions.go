package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/object"
)

// The tombstones of an extent prove that the lost history had no reference to it. A recovered row that has one was
// therefore deleted, overwritten or relocated. The row is removed only if a relocation is excluded: every extent that
// could hold a copy was scanned, was never written or has tombstones itself, and none has a record that could be that copy.
// An output that has lost its row and all files is known only from the tombstones of its inputs.

// driveEvidence is what the drives of some placement groups have.
type driveEvidence struct {
	// tombstoneSlots holds, by extent ID, the slots whose drives have a tombstone.
	tombstoneSlots map[uint64]erasure.SlotSet
	// outputIDs holds, by extent ID, the outputs that any of its tombstones has.
	outputIDs map[uint64][]uint64
	// hasBlocks holds the extents with a shard file that is not empty.
	hasBlocks map[uint64]bool
	// listedSlots holds, by group ID, the slots whose drives have answered.
	listedSlots map[uint32]erasure.SlotSet
}

// isCollected reports whether drives in two sites have a tombstone of extentID.
func (e driveEvidence) isCollected(extentID uint64) bool {
	slots := e.tombstoneSlots[extentID]
	for slot := range slots.All() {
		return !slots.OutsideSite(erasure.SlotSite(slot)).IsEmpty()
	}
	return false
}

// mayHoldCopies reports whether the extent of row, which was not scanned, may have held the only copy of a record.
func (e driveEvidence) mayHoldCopies(clusterMap *cluster.Map, row *clusterpb.Extent) bool {
	groupID := cluster.ExtentGroupID(row.Id)
	switch {
	case e.isCollected(row.Id):
		return false
	case row.BlockCount > 0 || row.Unrecoverable:
		return true
	case row.State == clusterpb.Extent_SEALED && row.WriterId != 0 && row.SealedMs < clusterMap.Header.RecoveryPointMs:
		return false
	default: // The sealer also finds no stripe in an extent that has lost most of its files.
		return e.hasBlocks[row.Id] || 2*e.listedSlots[groupID].Count() <= len(clusterMap.Groups[groupID].GetDriveIds())
	}
}

// findUnscannedOutput returns a direct or indirect output of the collected extent inputID that is neither in isScanned nor
// collected itself, or zero. The recursion ends, because an output is allocated after its inputs.
func (e driveEvidence) findUnscannedOutput(inputID uint64, isScanned map[uint64]bool) uint64 {
	for _, outputID := range e.outputIDs[inputID] {
		if isScanned[outputID] {
			continue
		}
		if !e.isCollected(outputID) || cluster.GetExtentSequence(outputID) <= cluster.GetExtentSequence(inputID) {
			return outputID
		}
		if unscannedID := e.findUnscannedOutput(outputID, isScanned); unscannedID != 0 {
			return unscannedID
		}
	}
	return 0
}

// collectEvidence lists the drives of the groups of extentIDs, and of the outputs that their tombstones have.
func (c *Client) collectEvidence(ctx context.Context, clusterMap *cluster.Map, extentIDs []uint64) driveEvidence {
	evidence := driveEvidence{
		tombstoneSlots: map[uint64]erasure.SlotSet{}, outputIDs: map[uint64][]uint64{}, hasBlocks: map[uint64]bool{}, listedSlots: map[uint32]erasure.SlotSet{},
	}
	isListed := map[uint32]bool{}
	for {
		var groups []*clusterpb.Group
		for _, extentID := range extentIDs {
			if group := clusterMap.Groups[cluster.ExtentGroupID(extentID)]; group != nil && !isListed[group.Id] {
				groups, isListed[group.Id] = append(groups, group), true
			}
		}
		if len(groups) == 0 {
			return evidence
		}
		c.addGroupEvidence(ctx, clusterMap, groups, evidence)
		extentIDs = slices.Concat(slices.Collect(maps.Values(evidence.outputIDs))...)
	}
}

// addGroupEvidence lists the drives of groups, and omits those that do not answer.
func (c *Client) addGroupEvidence(ctx context.Context, clusterMap *cluster.Map, groups []*clusterpb.Group, evidence driveEvidence) {
	var mutex sync.Mutex
	listDrive := func(group *clusterpb.Group, slot int) {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		files, tombstones, err := c.drives.ListGroupFiles(ctx, drive.LocateDrive(clusterMap, group.DriveIds[slot]), group.Id)
		if err != nil {
			return
		}
		mutex.Lock()
		defer mutex.Unlock()
		evidence.listedSlots[group.Id] = evidence.listedSlots[group.Id].With(slot)
		for _, tombstone := range tombstones {
			extentID := tombstone.ExtentID
			evidence.tombstoneSlots[extentID] = evidence.tombstoneSlots[extentID].With(slot)
			evidence.outputIDs[extentID] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(evidence.outputIDs[extentID], tombstone.OutputIDs))))
		}
		for _, file := range files {
			evidence.hasBlocks[file.ExtentID] = evidence.hasBlocks[file.ExtentID] || file.BlockCount > 0
		}
	}
	var listings errgroup.Group
	listings.SetLimit(maxConcurrentGroups)
	for _, group := range groups {
		listings.Go(func() error {
			extent.RunForSlots(clusterMap.FindOnlineSlots(group), func(slot int) { listDrive(group, slot) })
			return nil
		})
	}
	_ = listings.Wait() // No listing returns an error.
}

// repeatDeletions removes the versions and uploads of the keys of search that the lost history has deleted, and returns
// those keys. It follows relocateToRepackedCopies.
func (c *Client) repeatDeletions(ctx context.Context, search *copySearch) (deleted []DanglingKey, err error) {
	clusterMap := c.control.Map()
	extentIDs := slices.Collect(maps.Keys(search.isDangling))
	for _, row := range search.unscannedRows {
		extentIDs = append(extentIDs, row.Id)
	}
	evidence := c.collectEvidence(ctx, clusterMap, extentIDs)
	var lastUncertainID uint64
	for _, row := range search.unscannedRows {
		if evidence.mayHoldCopies(clusterMap, row) && cluster.GetExtentSequence(row.Id) > cluster.GetExtentSequence(lastUncertainID) {
			lastUncertainID = row.Id
		}
	}
	isFreed := map[uint64]bool{}
	keptCounts := map[uint64]int{} // By the ID of the extent that may hold the copies.
	for extentID := range search.isDangling {
		switch outputID := evidence.findUnscannedOutput(extentID, search.isScanned); {
		case !evidence.isCollected(extentID):
		case cluster.GetExtentSequence(extentID) <= cluster.GetExtentSequence(lastUncertainID):
			keptCounts[lastUncertainID]++
		case outputID != 0:
			keptCounts[outputID]++
		default:
			isFreed[extentID] = true
		}
	}
	for _, extentID := range slices.Sorted(maps.Keys(keptCounts)) {
		c.reportProgress("the rows of %d collected extents are kept, because extent %016x cannot be read and may hold their repacked copies", keptCounts[extentID], extentID)
	}
	if len(isFreed) == 0 {
		return nil, ctx.Err()
	}
	var mutex sync.Mutex
	var deletions errgroup.Group
	deletions.SetLimit(concurrentRowReads)
	for key, records := range search.recordsByKey {
		deletions.Go(func() error {
			deletedCount, err := c.deleteFreedRows(ctx, key, records, isFreed)
			if deletedCount > 0 {
				mutex.Lock()
				defer mutex.Unlock()
				deleted = append(deleted, DanglingKey{Bucket: formatBucket(clusterMap, key.BucketID), Key: key.Name})
			}
			if err != nil && !errors.Is(err, index.ErrBucketDeleted) {
				return fmt.Errorf("key %q in bucket %d: %w", key.Name, key.BucketID, err)
			}
			return nil
		})
	}
	err = deletions.Wait()
	slices.SortFunc(deleted, func(a, b DanglingKey) int { return cmp.Or(cmp.Compare(a.Bucket, b.Bucket), cmp.Compare(a.Key, b.Key)) })
	return deleted, err
}

// deleteFreedRows removes the versions and uploads of key that refer to the extents of isFreed, and of which records has no copy.
func (c *Client) deleteFreedRows(ctx context.Context, key index.Key, records []format.RecordEntry, isFreed map[uint64]bool) (deletedCount int, err error) {
	references, err := c.index.GetReferences(ctx, []index.Key{key})
	if err != nil || !refersToAny(references[0].Locators, isFreed) {
		return 0, err
	}
	candidates := selectPossibleCopies(records, references[0].Locators, isFreed)
	versions, err := c.listVersions(ctx, key)
	if err != nil {
		return 0, err
	}
	for _, version := range slices.Backward(versions) { // Oldest first, so that none of them becomes current.
		if !isVersionDeleted(version, candidates, isFreed) {
			continue
		}
		// A listing may omit fields of the condition, and the row may have changed since.
		current, err := c.index.GetVersion(ctx, key, version.Selector())
		if err == nil && isVersionDeleted(current, candidates, isFreed) && current.VersionId == version.VersionId {
			if err = c.deleteFreedVersion(ctx, key, current); err == nil {
				deletedCount++
			}
		}
		if err != nil && !errors.Is(err, index.ErrNotFound) && !errors.Is(err, index.ErrConditionFailed) && !errors.Is(err, index.ErrLocked) {
			return deletedCount, err
		}
	}
	if len(candidates) > 0 {
		return deletedCount, nil
	}
	abortedCount, err := c.abortFreedUploads(ctx, key, isFreed)
	return deletedCount + abortedCount, err
}

// deleteFreedVersion also repeats what allowed the lost deletion: the end or the bypass of a retention, and the removal of a legal hold.
// Nothing can have allowed it before the date of a compliance retention, so such a version gives index.ErrLocked, and stays dangling.
func (c *Client) deleteFreedVersion(ctx context.Context, key index.Key, version *indexpb.Object) error {
	epoch, conditions := c.control.Map().Header.Epoch, index.Conditions{IfVersion: version.Version()}
	if until := version.Lock.GetRetainUntil(); until != nil {
		now, err := c.control.WaitForTime(ctx)
		if err != nil {
			return err
		}
		if version.Lock.Mode == clusterpb.RetentionMode_RETENTION_COMPLIANCE && until.TimeMs > now.UnixMilli() {
			return index.ErrLocked
		}
		conditions.ReachedTime = until // The recovery has lost the measured time of the deletion.
	}
	if version.Lock.GetLegalHold() {
		if err := c.index.SetLegalHold(ctx, key, epoch, version.Selector(), false); err != nil {
			return err
		}
	}
	_, _, err := c.index.DeleteVersion(ctx, key, epoch, version.Selector(), conditions)
	return err
}

func refersToAny(locators []*clusterpb.Locator, isSelected map[uint64]bool) bool {
	return slices.ContainsFunc(locators, func(locator *clusterpb.Locator) bool { return isSelected[locator.ExtentId] })
}

// selectPossibleCopies returns those of a key's records that are neither one of its locators outside the extents of
// isFreed, nor a copy of one.
func selectPossibleCopies(records []format.RecordEntry, locators []*clusterpb.Locator, isFreed map[uint64]bool) []format.RecordEntry {
	isExplained := map[recordSignature]bool{}
	for _, locator := range locators {
		isExplained[getSignature(locator)] = true
	}
	for _, locator := range locators {
		if isFreed[locator.ExtentId] {
			delete(isExplained, getSignature(locator))
		}
	}
	return slices.DeleteFunc(slices.Clone(records), func(record format.RecordEntry) bool { return isExplained[getSignature(record.Locator)] })
}

// isVersionDeleted reports whether version refers to an extent of isFreed, and none of candidates can belong to it. The parts
// of a multipart object have version IDs that its row does not keep.
func isVersionDeleted(version *indexpb.Object, candidates []format.RecordEntry, isFreed map[uint64]bool) bool {
	return refersToAny(version.Locators, isFreed) && !slices.ContainsFunc(candidates, func(record format.RecordEntry) bool {
		return version.PartCount > 0 || record.VersionID == version.VersionId || record.VersionID == unknownVersionID
	})
}

// abortFreedUploads aborts the uploads of key all of whose parts refer to the extents of isFreed. If only some do, a client
// may have replaced just those.
func (c *Client) abortFreedUploads(ctx context.Context, key index.Key, isFreed map[uint64]bool) (abortedCount int, err error) {
	query := index.ListQuery{BucketID: key.BucketID, Prefix: key.Name, Limit: uploadPageSize, ReadTimeout: referenceTimeout}
	for afterUploadID := []byte(nil); ; {
		page, isTruncated, err := c.index.ListUploads(ctx, query, afterUploadID)
		if err != nil {
			return abortedCount, err
		}
		for _, listed := range page {
			if listed.Key != key.Name {
				return abortedCount, nil
			}
			query.After, afterUploadID = listed.Key, listed.Upload.GetUploadId()
			_, parts, err := c.index.GetUpload(ctx, key, afterUploadID, 0, object.MaxPartCount)
			if len(parts) > 0 && !slices.ContainsFunc(parts, func(part *indexpb.Part) bool { return !refersToAny(part.Locators, isFreed) }) {
				if _, err = c.index.AbortUpload(ctx, key, c.control.Map().Header.Epoch, afterUploadID); err == nil {
					abortedCount++
				}
			}
			if err != nil && !errors.Is(err, index.ErrNoSuchUpload) {
				return abortedCount, err
			}
		}
		if !isTruncated {
			return abortedCount, nil
		}
	}
}
