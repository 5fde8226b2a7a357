package seal

import (
	"context"
	"fmt"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/extent/reader"
	"github.com/tristore/tristore/internal/rpc"
)

const (
	fenceTimeout = 5 * time.Second
	trimTimeout  = 2 * time.Second
)

// Sealer seals extents whose writer cannot. journal/sealing.md derives its rules.
type Sealer struct {
	dependencies extent.Dependencies
}

// New returns a Sealer, which has no background work.
func New(dependencies extent.Dependencies) *Sealer {
	return &Sealer{dependencies.ApplyDefaults()}
}

// attempt is the state of one call of Seal.
type attempt struct {
	dependencies extent.Dependencies
	clusterMap   *cluster.Map
	row          *clusterpb.Extent
	shards       []drive.Shard
	class        drive.Class
	// fenced has the slots that answered the fence, and fileLengths their lengths by slot.
	fenced      erasure.SlotSet
	fileLengths []uint32
}

// Seal fences the extent, finds the prefix that may have been acknowledged, records the seal and
// returns the sealed row. It is idempotent and safe to run on several nodes at once, also while the
// writer is alive. After ErrSealUndecided, retry later; with ErrSealProvisional, the known stripes have a provisional seal.
func (s *Sealer) Seal(ctx context.Context, extentID uint64) (*clusterpb.Extent, error) {
	// The row is read after the map. A drive in the map that never held this extent is therefore in a
	// slot that the row marks untrusted, and its "absent" proves nothing.
	clusterMap, err := s.dependencies.Source.RefreshMap(ctx)
	if err != nil {
		return nil, fmt.Errorf("seal extent %#x: %w", extentID, err)
	}
	row, err := s.dependencies.Table.GetExtent(ctx, extentID)
	if err != nil {
		return nil, fmt.Errorf("seal extent %#x: %w", extentID, err)
	}
	if row.State != clusterpb.Extent_OPEN {
		return row, nil
	}
	// Until it has a seal, an extent cannot be repaired.
	a := &attempt{dependencies: s.dependencies, clusterMap: clusterMap, row: row, shards: extent.LocateShards(clusterMap, extentID), class: drive.ClassRepairUrgent}
	if err := a.fenceShards(ctx); err != nil {
		return nil, err
	}
	s.dependencies.Hook.Reach(extent.PointRecoveryAfterFence)

	if row.HasProvisionalSeal {
		// The blocks after the provisional seal show whether the wait goes on. Any new seal rests on a survey of all blocks.
		a.class = drive.ClassRepair
		seal, _, err := a.findSeal(ctx, cluster.Seal{Geometry: row.Geometry, BlockCount: row.BlockCount})
		if err != nil && seal.BlockCount <= row.BlockCount {
			return nil, err
		}
	}
	seal, partial, waitErr := a.findSeal(ctx, cluster.Seal{})
	if waitErr != nil && !seal.IsProvisional {
		return nil, waitErr
	}
	seal.MissingSlots = seal.MissingSlots.Subtract(a.completeStripes(ctx, seal, partial.stripes).Subtract(partial.otherMissing))
	if row, err = a.recordSeal(ctx, seal); err == nil && row.State == clusterpb.Extent_OPEN {
		return nil, waitErr
	}
	return row, err
}

// findSeal surveys the blocks after prefix, and returns the results of blockSurvey.findSeal.
func (a *attempt) findSeal(ctx context.Context, prefix cluster.Seal) (cluster.Seal, partialStripes, error) {
	survey := a.surveyShards(ctx, prefix)
	if a.row.HasProvisionalSeal {
		survey.provisionalEnd = &a.row.BlockCount
	}
	untrusted := a.row.UntrustedSlots()
	for slot, shard := range a.shards {
		if untrusted.Contains(slot) || survey.unreachable.Contains(slot) && !a.clusterMap.IsDriveUsable(shard.DriveID) {
			survey.lost = survey.lost.With(slot)
			survey.unreachable = survey.unreachable.Without(slot)
			if !untrusted.Contains(slot) && a.clusterMap.Drives[shard.DriveID].GetState() == clusterpb.Drive_FAILED {
				survey.failed = survey.failed.With(slot)
			}
		}
	}
	finder := headerFinder{attempt: a, survey: survey}
	return survey.findSeal(a.row.Id, sealReader{
		readHeader:        func(block uint32) (format.UnitHeader, error) { return finder.readHeader(ctx, block) },
		findFormerHolders: func(block uint32) erasure.SlotSet { return a.findFormerHolders(ctx, block) },
	})
}

func (a *attempt) recordSeal(ctx context.Context, seal cluster.Seal) (*clusterpb.Extent, error) {
	// An unacknowledged stripe may have been kept for units on drives that have left the group since.
	row, err := a.dependencies.Table.GetExtent(ctx, seal.ExtentID)
	if err != nil {
		return nil, fmt.Errorf("seal extent %#x: %w", seal.ExtentID, err)
	}
	if changed := row.UntrustedSlots().Subtract(a.row.UntrustedSlots()); !changed.IsEmpty() {
		return nil, fmt.Errorf("%w: slots %v of extent %#x were replaced or damaged during the survey", extent.ErrSealUndecided, changed, seal.ExtentID)
	}
	a.dependencies.Logger.Info("sealing an abandoned extent",
		"extent", seal.ExtentID, "block_count", seal.BlockCount, "missing_slots", seal.MissingSlots, "provisional", seal.IsProvisional)
	return RecordSeal(ctx, a.dependencies, seal, a.shards)
}

// findFormerHolders returns the untrusted slots whose former drives hold block, or may return with it.
func (a *attempt) findFormerHolders(ctx context.Context, block uint32) erasure.SlotSet {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	clusterMap := a.dependencies.Source.Map() // It is at least as new as the row.
	return reader.FindFormerHolders(ctx, a.dependencies.Drives, a.class, clusterMap, a.row.Id, a.row.UntrustedSlots(), block)
}

// completeStripes writes the missing units of stripes that are about to enter the seal with little or
// no margin. Nothing refers to such a stripe, but its loss after the seal would make the extent
// impossible to scan. It returns the slots that have synced every unit that they lacked; the others are left to repair.
func (a *attempt) completeStripes(ctx context.Context, seal cluster.Seal, partial []partialStripe) (completed erasure.SlotSet) {
	unitReader := reader.New(reader.Config{Dependencies: a.dependencies, Background: true})
	defer unitReader.Close()
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	row := &clusterpb.Extent{Id: seal.ExtentID, Geometry: seal.Geometry, BlockCount: seal.BlockCount}
	hasFailed := make([]bool, len(a.shards))
	for _, stripe := range partial {
		completed = completed.Union(stripe.lacking)
		extent.RunForSlots(stripe.lacking, func(slot int) {
			unit, _, err := unitReader.RecoverUnit(ctx, a.class, row, slot, stripe.start)
			if err == nil {
				err = a.dependencies.Drives.WriteRepair(ctx, a.class, a.shards[slot], stripe.start, rpc.Payload{Bytes: unit})
			}
			if err != nil {
				hasFailed[slot] = true
				a.dependencies.Logger.Debug("unacknowledged stripe was not completed", "shard", a.shards[slot], "block", stripe.start, "error", err)
			}
		})
	}
	for slot := range completed.All() {
		if hasFailed[slot] {
			completed = completed.Without(slot)
		}
	}
	return completed
}

// fenceShards sets a.fenced and a.fileLengths. It fails if the writer could still acknowledge a stripe.
func (a *attempt) fenceShards(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, fenceTimeout)
	defer cancel()
	width := len(a.shards)
	a.fileLengths = make([]uint32, width)
	errs := make([]error, width)
	extent.RunForSlots(erasure.AllSlots(width), func(slot int) {
		a.fileLengths[slot], errs[slot] = a.dependencies.Drives.FenceExtent(ctx, a.shards[slot], a.row.GroupGeneration)
	})
	for slot, err := range errs {
		if err == nil {
			a.fenced = a.fenced.With(slot)
		}
	}
	group := a.clusterMap.Groups[cluster.ExtentGroupID(a.row.Id)]
	// A fence stops the writer on every drive that it appends to, also on a damaged one. Slots change only in a later
	// generation, and there any untrusted slot may have a drive that the writer does not know.
	trusted := a.fenced
	if group.GetGeneration() != a.row.GroupGeneration {
		trusted = trusted.Subtract(a.row.UntrustedSlots())
	}
	isGenerationFenced := group.GetGeneration() > a.row.GroupGeneration && group.State == clusterpb.Group_ACTIVE
	if width == 0 || !isGenerationFenced && !erasure.IsGroupFenced(width, trusted) {
		return fmt.Errorf("%w: extent %#x is fenced only in slots %v", extent.ErrSealUndecided, a.row.Id, trusted)
	}
	return nil
}

// surveyShards verifies every block after prefix in the fenced slots, at their drives.
func (a *attempt) surveyShards(ctx context.Context, prefix cluster.Seal) *blockSurvey {
	survey := &blockSurvey{states: make([]drive.BlockStates, len(a.shards)), unreachable: erasure.AllSlots(len(a.shards)).Subtract(a.fenced), prefix: prefix}
	errs := make([]error, len(a.shards))
	extent.RunForSlots(a.fenced, func(slot int) {
		for start := prefix.BlockCount; start < a.fileLengths[slot] && errs[slot] == nil; start += drive.MaxRequestBlocks {
			requestContext, cancel := a.withSurveyTimeout(ctx, a.shards[slot])
			var states drive.BlockStates
			states, errs[slot] = a.dependencies.Drives.Verify(requestContext, a.class, a.shards[slot], start, min(a.fileLengths[slot]-start, drive.MaxRequestBlocks))
			survey.states[slot] = append(survey.states[slot], states...)
			cancel()
		}
	})
	for slot, err := range errs {
		if err != nil {
			survey.states[slot], survey.unreachable = nil, survey.unreachable.With(slot)
		}
	}
	return survey
}

// headerFinder reads consecutive unit headers from whichever slot has them.
type headerFinder struct {
	*attempt
	survey     *blockSurvey
	window     format.BlockWindow // The last read.
	unitBlocks uint32             // Of the last header.
}

func (f *headerFinder) readHeader(ctx context.Context, block uint32) (header format.UnitHeader, err error) {
	extentID, headerBlock := f.shards[0].ExtentID, format.BlockRange{Start: block, End: block + 1}
	defer func() { f.unitBlocks = header.BlockCount }()
	if f.window.Blocks().Contains(headerBlock) {
		if header, err = format.ParseUnitHeader(f.window.Slice(headerBlock), extentID, block); err == nil {
			return header, nil
		}
	}
	for slot := range f.survey.assessBlock(block).valid.All() {
		count := uint32(1)
		for count < reader.ComputeReadAhead(f.unitBlocks) && f.survey.getState(slot, block+count) == drive.BlockValid {
			count++
		}
		if err = f.readWindow(ctx, slot, block, count); err != nil {
			continue
		}
		if header, err = format.ParseUnitHeader(f.window.Bytes, extentID, block); err == nil {
			return header, nil
		}
	}
	return format.UnitHeader{}, err
}

func (f *headerFinder) readWindow(ctx context.Context, slot int, start, count uint32) error {
	ctx, cancel := f.withSurveyTimeout(ctx, f.shards[slot])
	defer cancel()
	blocks, err := f.dependencies.Drives.Read(ctx, f.class, f.shards[slot], start, count)
	if err != nil {
		return err
	}
	defer blocks.Release()
	f.window = format.BlockWindow{Start: start, Bytes: append(f.window.Bytes[:0], blocks.Bytes...)}
	return nil
}

// RecordSeal stores seal unless the extent already has a final one, and then releases the space beyond the
// final length in shards. A failed trim only wastes space until the scrubber sees the file.
func RecordSeal(ctx context.Context, dependencies extent.Dependencies, seal cluster.Seal, shards []drive.Shard) (*clusterpb.Extent, error) {
	dependencies.Hook.Reach(extent.PointBeforeSeal)
	sealContext, cancelSeal := context.WithTimeout(ctx, extent.ControlTimeout)
	defer cancelSeal()
	row, err := dependencies.Table.SealExtent(sealContext, seal)
	if err != nil {
		return nil, fmt.Errorf("record the seal of extent %#x at %d blocks: %w", seal.ExtentID, seal.BlockCount, err)
	}
	dependencies.Hook.Reach(extent.PointAfterSeal)
	if seal.IsProvisional { // Absent drives may complete the stripes after it.
		return row, nil
	}
	if row.BlockCount == 0 { // A trim would delete the files without a quarantine.
		return row, nil
	}
	if row.Unrecoverable { // The collector moves out the records that are readable beyond the seal.
		return row, nil
	}
	// A lower block count than that of seal rests on the control leader alone, so the scrubber confirms it.
	if row.BlockCount < seal.BlockCount || dependencies.Source.Map().AreDeletionsSuspended() {
		return row, nil
	}

	trimContext, cancelTrim := context.WithTimeout(ctx, trimTimeout)
	defer cancelTrim()
	extent.RunForSlots(erasure.AllSlots(len(shards)), func(slot int) {
		if !dependencies.Drives.IsReachable(shards[slot].NodeID) {
			return
		}
		if err := dependencies.Drives.Trim(trimContext, shards[slot], row.BlockCount); err != nil {
			dependencies.Logger.Debug("shard file was not trimmed", "shard", shards[slot], "error", err)
		}
	})
	return row, nil
}
