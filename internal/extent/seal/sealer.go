// Package seal records the final length of extents, and finds it for those whose writer has died.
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
	// surveyTimeout bounds one read or verification of at most drive.MaxRequestBlocks.
	surveyTimeout = 30 * time.Second
	// Until it is sealed, an extent cannot be repaired.
	sealClass = drive.ClassRepairUrgent
)

// Sealer seals extents whose writer cannot. journal/sealing.md derives its rules.
type Sealer struct {
	dependencies extent.Dependencies
}

// New returns a Sealer, which has no background work.
func New(dependencies extent.Dependencies) *Sealer {
	return &Sealer{dependencies.ApplyDefaults()}
}

// Seal fences the extent, finds the prefix that may have been acknowledged, records the seal and
// returns the sealed row. It is idempotent and safe to run on several nodes at once, also while the
// writer is alive. After ErrSealUndecided, retry later.
func (s *Sealer) Seal(ctx context.Context, extentID uint64) (*clusterpb.Extent, error) {
	// The row is read after the map. A drive in the map that never held this extent is therefore in a
	// slot that the row marks missing, and its "absent" proves nothing.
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
	shards := extent.LocateShards(clusterMap, extentID)
	fileLengths, fenced := s.fenceShards(ctx, row, shards)

	replaced := row.MissingSlots()
	group := clusterMap.Groups[cluster.ExtentGroupID(extentID)]
	isGenerationFenced := group.GetGeneration() > row.GroupGeneration && group.State == clusterpb.Group_ACTIVE
	if len(shards) == 0 || !isGenerationFenced && !erasure.IsGroupFenced(len(shards), fenced.Subtract(replaced)) {
		return nil, fmt.Errorf("%w: extent %#x is fenced only in slots %v", extent.ErrSealUndecided, extentID, fenced.Subtract(replaced))
	}
	s.dependencies.Hook.Reach(extent.PointRecoveryAfterFence)

	survey := s.surveyShards(ctx, shards, fileLengths, fenced)
	for slot, shard := range shards {
		if replaced.Contains(slot) || survey.unreachable.Contains(slot) && !clusterMap.IsDriveUsable(shard.DriveID) {
			survey.lost, survey.unreachable = survey.lost.With(slot), survey.unreachable.Without(slot)
			if !replaced.Contains(slot) && clusterMap.Drives[shard.DriveID].GetState() == clusterpb.Drive_FAILED {
				survey.failed = survey.failed.With(slot)
			}
		}
	}
	finder := headerFinder{drives: s.dependencies.Drives, shards: shards, survey: survey}
	seal, partial, err := survey.findSeal(extentID, sealReader{
		readHeader:        func(block uint32) (format.UnitHeader, error) { return finder.readHeader(ctx, block) },
		findFormerHolders: func(block uint32) erasure.SlotSet { return s.findFormerHolders(ctx, extentID, replaced, block) },
	})
	if err != nil {
		return nil, err
	}
	s.completeStripes(ctx, seal, shards, partial)
	// An unacknowledged stripe may have been kept for units on drives that have left the group since.
	if row, err = s.dependencies.Table.GetExtent(ctx, extentID); err != nil {
		return nil, fmt.Errorf("seal extent %#x: %w", extentID, err)
	}
	if changed := row.MissingSlots().Subtract(replaced); !changed.IsEmpty() && row.State == clusterpb.Extent_OPEN {
		return nil, fmt.Errorf("%w: slots %v of extent %#x were replaced or damaged during the survey", extent.ErrSealUndecided, changed, extentID)
	}
	s.dependencies.Logger.Info("sealing an abandoned extent", "extent", extentID, "block_count", seal.BlockCount, "missing_slots", seal.MissingSlots)
	return RecordSeal(ctx, s.dependencies, seal, shards)
}

// findFormerHolders returns those of the replaced slots whose former drives hold block, or may return with it.
func (s *Sealer) findFormerHolders(ctx context.Context, extentID uint64, replaced erasure.SlotSet, block uint32) erasure.SlotSet {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	clusterMap := s.dependencies.Source.Map() // It is at least as new as the row.
	return reader.FindFormerHolders(ctx, s.dependencies.Drives, sealClass, clusterMap, extentID, replaced, block)
}

// completeStripes writes the missing units of stripes that are about to enter the seal with little or
// no margin. Nothing refers to such a stripe, but its loss after the seal would make the extent
// impossible to scan. After a failure the slot is left to repair, which the seal tells about it anyway.
func (s *Sealer) completeStripes(ctx context.Context, seal cluster.Seal, shards []drive.Shard, partial []partialStripe) {
	unitReader := reader.New(reader.Config{Dependencies: s.dependencies, Background: true})
	defer unitReader.Close()
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	row := &clusterpb.Extent{Id: seal.ExtentID, Geometry: seal.Geometry, BlockCount: seal.BlockCount}
	for _, stripe := range partial {
		extent.RunForSlots(stripe.lacking, func(slot int) {
			unit, _, err := unitReader.RecoverUnit(ctx, sealClass, row, slot, stripe.start)
			if err == nil {
				err = s.dependencies.Drives.WriteRepair(ctx, sealClass, shards[slot], stripe.start, rpc.Payload{Bytes: unit})
			}
			if err != nil {
				s.dependencies.Logger.Debug("unacknowledged stripe was not completed", "shard", shards[slot], "block", stripe.start, "error", err)
			}
		})
	}
}

// fenceShards returns the slots that were fenced, and the lengths of their files.
func (s *Sealer) fenceShards(ctx context.Context, row *clusterpb.Extent, shards []drive.Shard) (fileLengths []uint32, fenced erasure.SlotSet) {
	ctx, cancel := context.WithTimeout(ctx, fenceTimeout)
	defer cancel()
	fileLengths = make([]uint32, len(shards))
	errs := make([]error, len(shards))
	extent.RunForSlots(erasure.AllSlots(len(shards)), func(slot int) {
		fileLengths[slot], errs[slot] = s.dependencies.Drives.FenceExtent(ctx, shards[slot], row.GroupGeneration)
	})
	for slot, err := range errs {
		if err == nil {
			fenced = fenced.With(slot)
		}
	}
	return fileLengths, fenced
}

// surveyShards verifies every block of the fenced slots at their drives.
func (s *Sealer) surveyShards(ctx context.Context, shards []drive.Shard, fileLengths []uint32, fenced erasure.SlotSet) *blockSurvey {
	survey := &blockSurvey{states: make([]drive.BlockStates, len(shards)), unreachable: erasure.AllSlots(len(shards)).Subtract(fenced)}
	errs := make([]error, len(shards))
	extent.RunForSlots(fenced, func(slot int) {
		for start := uint32(0); start < fileLengths[slot] && errs[slot] == nil; start += drive.MaxRequestBlocks {
			requestContext, cancel := context.WithTimeout(ctx, surveyTimeout)
			var states drive.BlockStates
			states, errs[slot] = s.dependencies.Drives.Verify(requestContext, sealClass, shards[slot], start, min(fileLengths[slot]-start, drive.MaxRequestBlocks))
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
	drives     *drive.Client
	shards     []drive.Shard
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
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	blocks, err := f.drives.Read(ctx, sealClass, f.shards[slot], start, count)
	if err != nil {
		return err
	}
	defer blocks.Release()
	f.window = format.BlockWindow{Start: start, Bytes: append(f.window.Bytes[:0], blocks.Bytes...)}
	return nil
}

// RecordSeal stores seal unless the extent already has one, and then releases the space beyond the
// recorded length in shards. A failed trim only wastes space until the scrubber sees the file.
func RecordSeal(ctx context.Context, dependencies extent.Dependencies, seal cluster.Seal, shards []drive.Shard) (*clusterpb.Extent, error) {
	dependencies.Hook.Reach(extent.PointBeforeSeal)
	sealContext, cancelSeal := context.WithTimeout(ctx, extent.ControlTimeout)
	defer cancelSeal()
	row, err := dependencies.Table.SealExtent(sealContext, seal)
	if err != nil {
		return nil, fmt.Errorf("record the seal of extent %#x at %d blocks: %w", seal.ExtentID, seal.BlockCount, err)
	}
	dependencies.Hook.Reach(extent.PointAfterSeal)
	if row.BlockCount == 0 { // A trim would delete the files without a quarantine.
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
