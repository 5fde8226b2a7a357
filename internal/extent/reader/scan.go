package reader

import (
	"context"
	"fmt"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent/format"
)

const (
	// Reading through units below smallUnitBlocks is cheaper than a seek and a round trip for each.
	smallUnitBlocks       = 64
	sequentialReadBlocks  = 256
	headerReadAheadBlocks = 2 // The record table of about 80 records.
)

// ComputeReadAhead returns how many blocks to read at a unit header, given the length of the previous unit.
func ComputeReadAhead(unitBlocks uint32) uint32 {
	if unitBlocks < smallUnitBlocks {
		return sequentialReadBlocks
	}
	return headerReadAheadBlocks
}

// ScanExtent calls visit for every record of a sealed extent, in order. It returns nil only if the
// scan was complete: the stripes cover the sealed length exactly, and their records cover each payload.
// It normally reads only from the first data slot.
func (r *Reader) ScanExtent(ctx context.Context, row *clusterpb.Extent, visit func(format.RecordEntry) error) error {
	if row.State == clusterpb.Extent_OPEN {
		return fmt.Errorf("scan extent %#x: it is not sealed", row.Id)
	}
	scanner := &stripeScanner{reader: r, row: row}
	return scanner.visitStripes(ctx, func(header format.UnitHeader) error {
		entries, err := scanner.readRecordTable(ctx, header)
		for index := 0; err == nil && index < len(entries); index++ {
			err = visit(entries[index])
		}
		return err
	})
}

// stripeScanner follows the chain of unit headers of a sealed extent.
type stripeScanner struct {
	reader *Reader
	row    *clusterpb.Extent
	window format.BlockWindow // The last read of the first data slot.
}

func (s *stripeScanner) visitStripes(ctx context.Context, visit func(format.UnitHeader) error) error {
	geometry := erasure.Geometry(s.row.Geometry)
	if err := geometry.Validate(); err != nil && s.row.BlockCount > 0 {
		return fmt.Errorf("scan extent %#x: %w", s.row.Id, err)
	}
	for block, unitBlocks := uint32(0), uint32(smallUnitBlocks); block < s.row.BlockCount; block += unitBlocks {
		header, err := s.readHeader(ctx, block, ComputeReadAhead(unitBlocks))
		if err != nil {
			return fmt.Errorf("scan extent %#x: %w", s.row.Id, err)
		}
		if unitBlocks = header.BlockCount; header.Geometry != geometry || block+unitBlocks > s.row.BlockCount {
			return fmt.Errorf("%w: stripe of %d blocks at block %d with geometry %v does not fit extent %#x of %d blocks with geometry %v",
				format.ErrCorrupt, unitBlocks, block, header.Geometry, s.row.Id, s.row.BlockCount, geometry)
		}
		if err := visit(header); err != nil {
			return err
		}
	}
	return nil
}

func (s *stripeScanner) readHeader(ctx context.Context, block, readAhead uint32) (format.UnitHeader, error) {
	geometry, headerBlock := erasure.Geometry(s.row.Geometry), format.BlockRange{Start: block, End: block + 1}
	var err error
	if !s.window.Blocks().Contains(headerBlock) {
		requested := format.Segment{Slot: geometry.DataSlot(0), Blocks: format.BlockRange{Start: block, End: min(block+readAhead, s.row.BlockCount)}}
		err = s.reader.readSegments(ctx, s.row.Id, geometry, []format.Segment{requested}, func(windows []format.BlockWindow) error {
			s.window = format.BlockWindow{Start: block, Bytes: append(s.window.Bytes[:0], windows[requested.Slot].Slice(requested.Blocks)...)}
			return nil
		})
	}
	if err == nil {
		if header, err := format.ParseUnitHeader(s.window.Slice(headerBlock), s.row.Id, block); err == nil {
			return header, nil
		}
	}
	if _, err := s.reader.checkExtentExists(ctx, s.row.Id); err != nil {
		return format.UnitHeader{}, err
	}
	contents := s.reader.readAllSlots(ctx, s.reader.class, s.row.Id, geometry, headerBlock)
	defer contents.release()
	return contents.electHeader(block)
}

func (s *stripeScanner) readRecordTable(ctx context.Context, header format.UnitHeader) (entries []format.RecordEntry, err error) {
	layout := header.Layout()
	parse := func(cursor *format.PayloadCursor) (err error) {
		entries, err = format.ReadRecordTable(header, cursor.Windows)
		return err
	}
	if segments := layout.FindSegments(0, int(header.RecordTableLength)); len(segments) == 1 && s.window.Blocks().Contains(segments[0].Blocks) {
		windows := make([]format.BlockWindow, header.Geometry.Width())
		windows[segments[0].Slot] = s.window
		if parse(&format.PayloadCursor{Layout: layout, Windows: windows}) == nil {
			return entries, nil
		}
	}
	err = s.reader.readPayload(ctx, s.row.Id, layout, 0, int(header.RecordTableLength), parse)
	return entries, err
}
