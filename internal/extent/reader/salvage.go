package reader

import (
	"context"
	"errors"
	"fmt"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/format"
)

// headerSearchBlocks is the size of the reads that look for the next stripe after one whose header is lost.
const headerSearchBlocks = 32

// RecoverUnit returns the verified unit of slot, with its trailers, for the stripe that starts at block
// of a sealed extent. It reads the stripe from every slot, so it is for damage that k whole units cannot
// repair, and it reports other slots whose units have wrong contents.
//
// nextBlock is the start of the next stripe that has a header, also after ErrCorrupt (the unit is lost)
// and ErrUnavailable (unreachable slots may have it). It is zero if too few drives answer.
func (r *Reader) RecoverUnit(ctx context.Context, class drive.Class, row *clusterpb.Extent, slot int, block uint32) (unit []byte, nextBlock uint32, err error) {
	header, contents, nextBlock, err := r.readStripeFromAllSlots(ctx, class, row, block)
	if err != nil {
		return nil, nextBlock, err
	}
	defer contents.release()
	classes := contents.classifyUnits()
	r.damage.report(row.Id, classes.wrong.Without(slot))
	err = contents.tryDecodings(classes, func(classes unitClasses) error {
		decoded, err := contents.decodeSegment(format.Segment{Slot: slot, Blocks: contents.blocks}, classes)
		if err == nil {
			err = header.FinishUnit(slot, decoded.Bytes)
		}
		if err == nil {
			unit = decoded.Bytes
		}
		return err
	})
	return unit, nextBlock, err
}

// readStripeFromAllSlots returns the stripe at block. nextBlock is as for RecoverUnit.
func (r *Reader) readStripeFromAllSlots(ctx context.Context, class drive.Class, row *clusterpb.Extent, block uint32) (header format.UnitHeader, contents *slotContents, nextBlock uint32, err error) {
	geometry := erasure.Geometry(row.Geometry)
	read := func(blocks format.BlockRange) (*slotContents, error) {
		contents := r.readAllSlots(ctx, class, row.Id, geometry, blocks)
		if reachable := geometry.Slots().Subtract(contents.unreachable); !geometry.IsDecodable(reachable) {
			contents.release()
			return nil, fmt.Errorf("%w: only slots %v of extent %#x answered", extent.ErrUnavailable, reachable, row.Id)
		}
		return contents, nil
	}
	var lostErr error // Set if there is no header at block.
	for searched := (format.BlockRange{Start: block, End: block + 1}); searched.Count() > 0; searched = (format.BlockRange{Start: searched.End, End: min(searched.End+headerSearchBlocks, row.BlockCount)}) {
		if contents, err = read(searched); err != nil {
			return header, nil, 0, err
		}
		for candidate := searched.Start; candidate < searched.End && header.BlockCount == 0; candidate++ {
			if header, err = contents.electHeader(candidate); candidate == block {
				lostErr = err
			}
		}
		contents.release()
		switch {
		case header.BlockCount == 0:
		case lostErr != nil:
			return header, nil, header.StripeBlock, lostErr
		case block+header.BlockCount > row.BlockCount:
			return header, nil, row.BlockCount, fmt.Errorf("%w: stripe at block %d ends after the %d blocks of extent %#x", format.ErrCorrupt, block, row.BlockCount, row.Id)
		default:
			if contents, err = read(header.Layout().Blocks); err != nil {
				return header, nil, 0, err
			}
			return header, contents, block + header.BlockCount, nil
		}
	}
	return header, nil, row.BlockCount, lostErr
}

// Inspection is the state of every stripe of an extent.
type Inspection struct {
	// DamagedSlots have units that are incomplete or differ from what the writer produced.
	DamagedSlots erasure.SlotSet
	// InconsistentStripeCount counts the stripes whose parity was computed wrongly by their writer.
	InconsistentStripeCount int
	// LostRecords cannot be read in full, although their drives answer.
	LostRecords []format.RecordEntry
	// UnnamedBlockCount is the length of the stripes whose header or record table is lost, so that
	// only the index knows the keys of their records.
	UnnamedBlockCount uint32
	// FirstUnnamedBlock is the start of the first of those stripes.
	FirstUnnamedBlock uint32
}

// InspectExtent transfers all units of a sealed extent to this node, to find out exactly what is damaged.
// It returns ErrUnavailable if unreachable drives leave that open.
func (r *Reader) InspectExtent(ctx context.Context, row *clusterpb.Extent) (Inspection, error) {
	var inspection Inspection
	for block := uint32(0); block < row.BlockCount; {
		header, contents, nextBlock, err := r.readStripeFromAllSlots(ctx, drive.ClassScrub, row, block)
		if err == nil {
			err = r.inspectStripe(ctx, row, header, contents, &inspection)
			contents.release()
		}
		if errors.Is(err, format.ErrCorrupt) {
			if inspection.UnnamedBlockCount == 0 {
				inspection.FirstUnnamedBlock = block
			}
			inspection.UnnamedBlockCount += nextBlock - block
		} else if err != nil {
			return inspection, fmt.Errorf("inspect extent %#x: %w", row.Id, err)
		}
		block = nextBlock
	}
	return inspection, nil
}

// inspectStripe returns ErrCorrupt if the stripe's record table is lost.
func (r *Reader) inspectStripe(ctx context.Context, row *clusterpb.Extent, header format.UnitHeader, contents *slotContents, inspection *Inspection) error {
	classes := contents.classifyUnits()
	inspection.DamagedSlots = inspection.DamagedSlots.Union(classes.wrong.Union(classes.incomplete))
	if !contents.isCodeWord(classes.correct) {
		inspection.InconsistentStripeCount++
	} else if header.Geometry.IsDecodable(classes.correct) {
		return nil
	}

	contents.release()
	entries, err := (&stripeScanner{reader: r, row: row}).readRecordTable(ctx, header)
	for index := 0; err == nil && index < len(entries); index++ {
		var record format.Record
		if record, err = r.ReadRecord(ctx, entries[index]); errors.Is(err, format.ErrCorrupt) {
			inspection.LostRecords, err = append(inspection.LostRecords, entries[index]), nil
		}
		record.Data.Release()
	}
	return err
}
