package extent

import (
	"context"
	"fmt"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
)

const (
	// Reading through units below smallUnitBlocks is cheaper than a seek and a round trip for each.
	smallUnitBlocks       = 64
	sequentialReadBlocks  = 256
	headerReadAheadBlocks = 2 // The directory of about 80 records.
)

// computeReadAhead returns how many blocks to read at a unit header, given the length of the previous unit.
func computeReadAhead(unitBlocks uint32) uint32 {
	if unitBlocks < smallUnitBlocks {
		return sequentialReadBlocks
	}
	return headerReadAheadBlocks
}

// ScanExtent calls visit for every record of a sealed extent, in order. It returns nil only if the
// scan was complete: the stripes cover the sealed length exactly, and their records cover each payload.
// It normally reads only from the first data slot.
func (r *Reader) ScanExtent(ctx context.Context, row *clusterpb.Extent, visit func(DirectoryEntry) error) error {
	if row.State == clusterpb.Extent_OPEN {
		return fmt.Errorf("scan extent %#x: it is not sealed", row.Id)
	}
	scanner := &stripeScanner{reader: r, row: row}
	return scanner.visitStripes(ctx, func(header UnitHeader) error {
		entries, err := scanner.readDirectory(ctx, header)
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
	window blockWindow // The last read of the first data slot.
}

func (s *stripeScanner) visitStripes(ctx context.Context, visit func(UnitHeader) error) error {
	geometry := erasure.Geometry(s.row.Geometry)
	if err := geometry.Validate(); err != nil && s.row.BlockCount > 0 {
		return fmt.Errorf("scan extent %#x: %w", s.row.Id, err)
	}
	for block, unitBlocks := uint32(0), uint32(smallUnitBlocks); block < s.row.BlockCount; block += unitBlocks {
		header, err := s.readHeader(ctx, block, computeReadAhead(unitBlocks))
		if err != nil {
			return fmt.Errorf("scan extent %#x: %w", s.row.Id, err)
		}
		if unitBlocks = header.BlockCount; header.Geometry != geometry || block+unitBlocks > s.row.BlockCount {
			return fmt.Errorf("%w: stripe of %d blocks at block %d with geometry %v does not fit extent %#x of %d blocks with geometry %v",
				ErrCorrupt, unitBlocks, block, header.Geometry, s.row.Id, s.row.BlockCount, geometry)
		}
		if err := visit(header); err != nil {
			return err
		}
	}
	return nil
}

func (s *stripeScanner) readHeader(ctx context.Context, block, readAhead uint32) (UnitHeader, error) {
	geometry, headerBlock := erasure.Geometry(s.row.Geometry), blockRange{block, block + 1}
	var err error
	if !s.window.blocks().contains(headerBlock) {
		requested := segment{geometry.DataSlot(0), blockRange{block, min(block+readAhead, s.row.BlockCount)}}
		err = s.reader.readSegments(ctx, s.row.Id, geometry, []segment{requested}, func(windows []blockWindow) error {
			s.window = blockWindow{block, append(s.window.bytes[:0], windows[requested.slot].slice(requested.blocks)...)}
			return nil
		})
	}
	if err == nil {
		if header, err := ParseUnitHeader(s.window.slice(headerBlock), s.row.Id, block); err == nil {
			return header, nil
		}
	}
	if err := s.reader.checkExtentExists(ctx, s.row.Id); err != nil {
		return UnitHeader{}, err
	}
	contents := s.reader.readAllSlots(ctx, s.reader.class, s.row.Id, geometry, headerBlock)
	defer contents.release()
	return contents.electHeader(block)
}

func (s *stripeScanner) readDirectory(ctx context.Context, header UnitHeader) (entries []DirectoryEntry, err error) {
	layout, directory := header.layout(), make([]byte, header.DirectoryLength)
	parse := func(cursor *payloadCursor) (err error) {
		cursor.read(directory)
		entries, err = parseDirectory(directory, header)
		return err
	}
	if segments := layout.findSegments(0, len(directory)); len(segments) == 1 && s.window.blocks().contains(segments[0].blocks) {
		windows := make([]blockWindow, header.Geometry.Width())
		windows[segments[0].slot] = s.window
		if parse(&payloadCursor{layout: layout, windows: windows}) == nil {
			return entries, nil
		}
	}
	err = s.reader.readPayload(ctx, s.row.Id, layout, 0, len(directory), parse)
	return entries, err
}
