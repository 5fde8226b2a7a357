package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/format"
)

const (
	readTimeout = 20 * time.Second
	// readAheadBlocks lets one read of a slot serve many small stripes.
	readAheadBlocks = 64
)

// errEndOfExtent reports that no file has a stripe at a block.
var errEndOfExtent = errors.New("the extent has no further stripe")

// UndecodableStripe is a stripe of which too few of the given files have a valid unit.
type UndecodableStripe struct {
	ExtentID  uint64
	Block     uint32
	Geometry  erasure.Geometry
	Available erasure.SlotSet
	// IsAcknowledged reports that a later stripe exists. Otherwise its append may have been interrupted.
	IsAcknowledged bool
}

func (s UndecodableStripe) String() string {
	return fmt.Sprintf("stripe at block %d of extent %#x (found in slots %v)", s.Block, s.ExtentID, s.Available)
}

// shardFile caches the last read of one file.
type shardFile struct {
	drive.Shard
	// requested includes the blocks beyond the end of the file, which window lacks.
	requested format.BlockRange
	window    format.BlockWindow
	// err is that of a failed read. The file is not read again.
	err error
}

// extentReader reads the stripes of one extent in order.
type extentReader struct {
	drives *drive.Client
	files  []*shardFile
	block  uint32
	// undecodable is the first stripe that could not be decoded, or nil.
	undecodable *UndecodableStripe
}

func newExtentReader(drives *drive.Client, shards []drive.Shard, block uint32) *extentReader {
	r := &extentReader{drives: drives, block: block}
	for _, shard := range shards {
		r.files = append(r.files, &shardFile{Shard: shard})
	}
	slices.SortFunc(r.files, func(a, b *shardFile) int { return cmp.Compare(a.Slot, b.Slot) })
	return r
}

// ReadMessage returns the message that starts at block of the extent whose files are shards.
func ReadMessage(ctx context.Context, drives *drive.Client, shards []drive.Shard, block uint32) ([]byte, error) {
	_, message, err := newExtentReader(drives, shards, block).readMessage(ctx)
	return message, err
}

// ScanMessages calls visit for each complete message of the extent whose files are shards. It skips the messages
// that cannot be decoded, and returns the first undecodable stripe or nil. It fails if a file that could not be read
// might have changed that.
func ScanMessages(ctx context.Context, drives *drive.Client, shards []drive.Shard, visit func(label string, message []byte) error) (*UndecodableStripe, error) {
	return ScanLocatedMessages(ctx, drives, shards, func(_ uint32, label string, message []byte) error { return visit(label, message) })
}

// ScanLocatedMessages is ScanMessages with the block at which ReadMessage finds each message.
func ScanLocatedMessages(ctx context.Context, drives *drive.Client, shards []drive.Shard, visit func(block uint32, label string, message []byte) error) (*UndecodableStripe, error) {
	r := newExtentReader(drives, shards, 0)
	for {
		block := r.block
		label, message, err := r.readMessage(ctx)
		switch {
		case errors.Is(err, errEndOfExtent):
			return r.undecodable, nil
		case errors.Is(err, format.ErrCorrupt):
			continue
		case err == nil:
			err = visit(block, label, message)
		}
		if err != nil {
			return nil, err
		}
	}
}

// readMessage advances by at least one stripe if it returns a message or ErrCorrupt.
func (r *extentReader) readMessage(ctx context.Context) (label string, message []byte, err error) {
	var compressed []byte
	for index, count := uint32(0), uint32(1); index < count; index++ {
		record, err := r.readRecord(ctx)
		if err != nil {
			return "", nil, err
		}
		compressed = append(compressed, record.Data.Bytes...)
		record.Data.Release()
		if actual := uint32(record.VersionID >> 32); actual != index {
			return "", nil, fmt.Errorf("%w: fragment %d, expected %d", format.ErrCorrupt, actual, index)
		}
		label = record.Key
		count = uint32(record.VersionID)
	}
	message, err = s2.Decode(nil, compressed)
	return label, message, err
}

// readBlocks returns nil unless the file has all of blocks with valid trailers.
func (r *extentReader) readBlocks(ctx context.Context, file *shardFile, blocks format.BlockRange) []byte {
	if file.err == nil && !file.requested.Contains(blocks) {
		ctx, cancel := context.WithTimeout(ctx, readTimeout)
		defer cancel()
		file.requested = format.BlockRange{Start: blocks.Start, End: max(blocks.End, blocks.Start+readAheadBlocks)}
		file.window.Start = blocks.Start
		file.window.Bytes, file.err = r.drives.ReadRecovery(ctx, file.Shard, blocks.Start, file.requested.Count())
	}
	if !file.window.Blocks().Contains(blocks) || !drive.VerifyBlocks(file.window.Slice(blocks), file.ExtentID, file.Slot, blocks.Start).AllValid() {
		return nil
	}
	return file.window.Slice(blocks)
}

// findFailures returns the slots with a file that could not be read, and one of the errors.
func (r *extentReader) findFailures() (slots erasure.SlotSet, err error) {
	for _, file := range r.files {
		if file.err != nil {
			slots = slots.With(file.Slot)
			err = file.err
		}
	}
	return slots, err
}

func (r *extentReader) readHeader(ctx context.Context) (format.UnitHeader, error) {
	headerBlock := format.BlockRange{Start: r.block, End: r.block + 1}
	for index, file := range r.files {
		if index == 1 { // The first file lacks it, as all do at the end of the extent.
			var reads sync.WaitGroup
			for _, other := range r.files {
				reads.Go(func() { r.readBlocks(ctx, other, headerBlock) })
			}
			reads.Wait()
		}
		block := r.readBlocks(ctx, file, headerBlock)
		if block == nil {
			continue
		}
		if header, err := format.ParseUnitHeader(block, file.ExtentID, r.block); err == nil {
			r.files[0], r.files[index] = file, r.files[0]
			return header, nil
		}
	}
	// A durable stripe is in more than half of the files.
	if failed, err := r.findFailures(); 2*failed.Count() > len(r.files) {
		return format.UnitHeader{}, fmt.Errorf("%w: %w", extent.ErrUnavailable, err)
	}
	return format.UnitHeader{}, cmp.Or(ctx.Err(), errEndOfExtent)
}

// readUnits adds the verified units of slots to units, and returns the slots that it has added.
func (r *extentReader) readUnits(ctx context.Context, header format.UnitHeader, slots erasure.SlotSet, units [][]byte) (added erasure.SlotSet) {
	contents := make([][]byte, len(r.files))
	var reads sync.WaitGroup
	for index, file := range r.files {
		if slots.Contains(file.Slot) {
			reads.Go(func() { contents[index] = r.readBlocks(ctx, file, header.Layout().Blocks) })
		}
	}
	reads.Wait()
	for index, file := range r.files {
		if contents[index] != nil && header.VerifyUnit(file.Slot, contents[index]) == nil {
			units[file.Slot] = contents[index]
			added = added.With(file.Slot)
		}
	}
	return added
}

// readRecord returns the record of the next stripe. The caller releases its data.
func (r *extentReader) readRecord(ctx context.Context) (format.Record, error) {
	header, err := r.readHeader(ctx)
	if err != nil {
		return format.Record{}, err
	}
	r.block += header.BlockCount
	if r.undecodable != nil {
		r.undecodable.IsAcknowledged = true
	}
	units, err := r.decodeDataUnits(ctx, header)
	if err != nil {
		return format.Record{}, fmt.Errorf("stripe at block %d of extent %#x: %w", header.StripeBlock, header.ExtentID, err)
	}
	windows := make([]format.BlockWindow, len(units))
	for slot, unit := range units {
		windows[slot] = format.BlockWindow{Start: header.StripeBlock, Bytes: unit}
	}
	entries, err := format.ReadRecordTable(header, windows)
	if err != nil || len(entries) != 1 {
		return format.Record{}, cmp.Or(err, fmt.Errorf("%w: the stripe has %d records, expected 1", format.ErrCorrupt, len(entries)))
	}
	return format.CopyRecord(header.Layout(), windows, entries[0])
}

// decodeDataUnits returns the units of a stripe by slot. It reads the parity slots only if a data slot fails.
func (r *extentReader) decodeDataUnits(ctx context.Context, header format.UnitHeader) ([][]byte, error) {
	geometry := header.Geometry
	units := make([][]byte, geometry.Width())
	available := r.readUnits(ctx, header, geometry.DataSlots(), units)
	missing := geometry.DataSlots().Subtract(available)
	if missing.IsEmpty() {
		return units, nil
	}
	available = available.Union(r.readUnits(ctx, header, geometry.ParitySlots(), units))
	if !geometry.IsDecodable(available) {
		if failed, err := r.findFailures(); geometry.IsDecodable(available.Union(failed)) {
			return nil, fmt.Errorf("%w: %w", extent.ErrUnavailable, err)
		}
		r.undecodable = cmp.Or(r.undecodable, &UndecodableStripe{ExtentID: header.ExtentID, Block: header.StripeBlock, Geometry: geometry, Available: available})
		return nil, fmt.Errorf("%w: only slots %v have it", format.ErrCorrupt, available)
	}
	for slot := range missing.All() {
		units[slot] = make([]byte, header.BlockCount*drive.BlockSize)
	}
	return units, geometry.Reconstruct(units, available, missing)
}
