package scrub

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent/nametable"
	"github.com/tristore/tristore/internal/extent/reader"
)

const (
	// windowBlocks keeps one scrub read as short as a large client read: 7 ms of a hard disk's transfer.
	windowBlocks = 256
	// windowTimeout allows for the wait behind other classes and behind the drive's scrub rate limit.
	windowTimeout = 2 * time.Minute
	// verificationPageSize bounds how stale a row is when its turn comes.
	verificationPageSize = 64
)

// verification is the result of reading some slots of an extent.
type verification struct {
	damaged, unresponsive erasure.SlotSet
	// hasMismatch is set if blocks with valid trailers do not form a code word.
	hasMismatch bool
}

// partialScrub is a verification that lacked only offline drives.
type partialScrub struct {
	startMs int64
	slots   erasure.SlotSet // Those that were read.
}

// findCompleteSlots returns the slots that a sealed extent's row does not already leave to repair.
func findCompleteSlots(row *clusterpb.Extent) erasure.SlotSet {
	return erasure.Geometry(row.Geometry).Slots().Subtract(row.MissingSlots())
}

func (s *Scrubber) runVerifications(ctx context.Context) {
	var requestedMs int64
	isRequested := func(clusterMap *cluster.Map) bool { return clusterMap.Header.ScrubRequestedMs != requestedMs }
	for s.waitForRound(ctx, verificationRoundsPerPeriod, isRequested) {
		requestedMs = s.config.Source.Map().Header.ScrubRequestedMs
		s.partialScrubs.Range(func(extentID, value any) bool {
			if previous, _ := value.(partialScrub); s.config.Now().UnixMilli()-previous.startMs >= s.config.Source.Map().ComputeScrubDueAgeMs() {
				s.partialScrubs.Delete(extentID)
			}
			return true
		})
		// Groups share few drives, and each drive enforces the scrub rate.
		var groups sync.WaitGroup
		for _, groupID := range s.config.Source.Map().ListMaintainedGroups(s.config.NodeID) {
			groups.Go(func() { s.logFailure(ctx, "list unscrubbed extents", s.verifyGroup(ctx, groupID)) })
		}
		groups.Wait()
	}
}

func (s *Scrubber) verifyGroup(ctx context.Context, groupID uint32) error {
	query := cluster.ExtentQuery{GroupIDs: []uint32{groupID}, Filter: cluster.UnscrubbedExtents, Limit: verificationPageSize}
	for {
		listContext, cancel := context.WithTimeout(ctx, callTimeout)
		rows, err := s.config.Table.ListExtents(listContext, query)
		cancel()
		if err != nil {
			return err
		}
		for _, row := range rows {
			clusterMap := s.config.Source.Map()
			if ctx.Err() != nil || clusterMap.GroupMaintainer(clusterMap.Groups[groupID]) != s.config.NodeID {
				return nil
			}
			s.logFailure(ctx, "verify an extent", s.verifyExtent(ctx, clusterMap, row))
			query.AfterID = row.Id
		}
		if len(rows) < query.Limit {
			return nil
		}
	}
}

// verifyExtent verifies an extent and records the result. A due extent waits for offline drives and for urgent rebuilds,
// but not at an operator's request, and only for half of the time that is left of its period. Its online slots are then
// read. The scrub stays unfinished for half a period more, so that a drive that returns is read at once.
//
// Missing slots are read up to their first invalid block, because a running rebuild may already have passed it.
func (s *Scrubber) verifyExtent(ctx context.Context, clusterMap *cluster.Map, row *clusterpb.Extent) (err error) {
	startMs, verifiedMs, requestedMs := s.config.Now().UnixMilli(), cluster.FindVerifiedMs(row), clusterMap.Header.ScrubRequestedMs
	complete, online := findCompleteSlots(row), findOnlineSlots(clusterMap, row)
	ageMs, periodMs := startMs-verifiedMs, clusterMap.Settings().ScrubPeriodMs
	isOverdue := ageMs >= periodMs*3/2 || verifiedMs <= requestedMs || ageMs < 0
	isPartial := !isOverdue && !complete.Subtract(online).IsEmpty()
	canWait := !isOverdue && ageMs < (clusterMap.ComputeScrubDueAgeMs()+periodMs)/2
	value, _ := s.partialScrubs.Load(row.Id)
	previous, hasPartialScrub := value.(partialScrub)
	if isPartial && (canWait || hasPartialScrub && online.Subtract(previous.slots).IsEmpty()) || canWait && clusterMap.HasUrgentRebuild() {
		return nil
	}
	result := s.verifySlots(ctx, row, online)
	var inspection reader.Inspection
	var inspectionErr error
	if result.hasMismatch {
		inspection, inspectionErr = s.inspectExtent(ctx, row)
		result.damaged = result.damaged.Union(inspection.DamagedSlots.Intersect(online))
	}
	returned := findOnlineSlots(s.config.Source.Map(), row).Subtract(online)
	isFinished := inspectionErr == nil && result.unresponsive.IsEmpty() && returned.IsEmpty()
	if isFinished && isPartial {
		isFinished = false
		defer func() {
			if err == nil {
				s.partialScrubs.Store(row.Id, partialScrub{startMs: cmp.Or(previous.startMs, startMs), slots: previous.slots.Union(online)})
			}
		}()
	}
	hasWrongParity := inspection.InconsistentStripeCount > 0
	if !isFinished && result.damaged.IsEmpty() && !hasWrongParity {
		return inspectionErr
	}

	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	// A later seal has surveyed every block, and may have trimmed those that were found absent.
	hasSameSeal := func(current *clusterpb.Extent) bool {
		return clusterMap.IsScrubbable(current) && current.BlockCount == row.BlockCount
	}
	newlyDamaged := result.damaged.Intersect(complete)
	stored, err := cluster.ModifyExtent(ctx, s.config.Table, row, func(modified *clusterpb.Extent) bool {
		modified.InvalidateSlots(newlyDamaged.Union(result.damaged.Subtract(modified.MissingSlots())))
		clusterMap.AddDamageReports(modified, result.damaged)
		// Repair can only reproduce what the writer wrote, so the collector moves the records.
		modified.HasWrongParity = modified.HasWrongParity || hasWrongParity
		if isFinished {
			modified.SalvagedShards = nil                     // Repair verifies their files beyond the first lost stripe, and retries that.
			modified.ScrubbedMs = max(startMs, requestedMs+1) // Control has another clock.
		}
		return hasSameSeal(modified)
	})
	if err != nil {
		return fmt.Errorf("record the verification of extent %#x: %w", row.Id, err)
	}
	if hasSameSeal(stored) && !newlyDamaged.IsEmpty() {
		s.logDamage(row, newlyDamaged)
	}
	if isFinished {
		s.metrics.verifiedExtents.Inc()
	}
	return inspectionErr
}

func findOnlineSlots(clusterMap *cluster.Map, row *clusterpb.Extent) erasure.SlotSet {
	return clusterMap.FindOnlineSlots(clusterMap.Groups[cluster.ExtentGroupID(row.Id)]).Intersect(erasure.Geometry(row.Geometry).Slots())
}

// verifySlots has the drives check every block's trailer, and checks parity against data on the XOR
// of each window's blocks, so that 4 KiB per MiB cross the network (journal/scrubbing.md).
func (s *Scrubber) verifySlots(ctx context.Context, row *clusterpb.Extent, slots erasure.SlotSet) (result verification) {
	clusterMap, geometry := s.config.Source.Map(), erasure.Geometry(row.Geometry)
	states, folds, failures := make([]drive.BlockStates, geometry.Width()), make([][]byte, geometry.Width()), make([]error, geometry.Width())
	for start := uint32(0); start < row.BlockCount && !slots.IsEmpty(); start += windowBlocks {
		blockCount := min(windowBlocks, row.BlockCount-start)
		windowContext, cancel := context.WithTimeout(ctx, windowTimeout)
		var calls sync.WaitGroup
		for slot := range slots.All() {
			calls.Go(func() {
				states[slot], folds[slot], failures[slot] = s.config.Drives.VerifyAndFold(windowContext, drive.ClassScrub, drive.LocateShard(clusterMap, row.Id, slot), start, blockCount)
			})
		}
		calls.Wait()
		cancel()
		for slot := range slots.All() {
			if failures[slot] != nil {
				result.unresponsive = result.unresponsive.With(slot)
			} else if !states[slot].AllValid() {
				result.damaged = result.damaged.With(slot) // Repair verifies the rest of its file.
			}
		}
		slots = slots.Subtract(result.unresponsive.Union(result.damaged))
		result.hasMismatch = result.hasMismatch || !geometry.IsCodeWord(folds, slots)
		s.metrics.verifiedBytes.Add(float64(slots.Count() * int(blockCount) * drive.BlockSize))
	}
	return result
}

// inspectExtent finds out exactly what is damaged, and logs what repair cannot restore. Only the collector's search of
// the index shows whether that is lost data.
func (s *Scrubber) inspectExtent(ctx context.Context, row *clusterpb.Extent) (reader.Inspection, error) {
	inspection, err := s.config.Reader.InspectExtent(ctx, row)
	if err != nil {
		return inspection, err
	}
	logger := s.config.Logger.With("extent_id", row.Id)
	for _, entry := range inspection.LostRecords {
		if _, isUnnamed := nametable.ParseReference(entry.Owner); isUnnamed {
			entry.Key = ""
		}
		bucketName := s.config.Source.Map().GetBucketName(entry.BucketID)
		logger.Error("record is undecodable, and may be unreferenced", "bucket", bucketName, "bucket_id", entry.BucketID, "key", entry.Key, "version_id", entry.VersionID,
			"stripe_block", entry.Locator.StripeBlock)
	}
	if inspection.UnnamedBlockCount > 0 {
		logger.Error("stripes are undecodable together with the keys of their records, and may be unreferenced", "block_count", inspection.UnnamedBlockCount,
			"stripe_block", inspection.FirstUnnamedBlock)
	}
	if inspection.InconsistentStripeCount > 0 {
		s.metrics.inconsistentStripes.Add(float64(inspection.InconsistentStripeCount))
		logger.Error("stripes were written with wrong parity and will be rewritten; check the memory of the gateways", "stripe_count", inspection.InconsistentStripeCount)
	}
	return inspection, nil
}

func (s *Scrubber) logDamage(row *clusterpb.Extent, slots erasure.SlotSet) {
	s.metrics.damagedShards.Add(float64(slots.Count()))
	s.config.Logger.Warn("damaged shards were marked for repair", "extent_id", row.Id, "slots", slots)
}
