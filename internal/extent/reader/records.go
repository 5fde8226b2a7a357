package reader

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent/format"
)

const (
	// maxRunBlocks bounds the blocks, of all slots together, that ReadRecords requests at once.
	maxRunBlocks = 4096
	// maxRunUnitBlocks bounds those of one slot, and so the time for which a client waits behind the read.
	maxRunUnitBlocks = sequentialReadBlocks
)

// ReadRecord returns a whole record with its stored checksums. The caller releases Record.Data.
func (r *Reader) ReadRecord(ctx context.Context, entry format.RecordEntry) (record format.Record, err error) {
	layout, err := format.ParseLocator(entry.Locator)
	if err != nil {
		return format.Record{}, err
	}
	payloadOffset, payloadLength := format.LocateRecord(entry.Locator)
	err = r.readPayload(ctx, entry.Locator.ExtentId, layout, payloadOffset, payloadLength, func(cursor *format.PayloadCursor) error {
		record, err = format.CopyRecord(cursor.Layout, cursor.Windows, entry)
		return err
	})
	return record, err
}

// recordRun is records of one extent that one request per slot reads.
type recordRun struct {
	indexes []int // Into the entries of ReadRecords.
	blocks  [erasure.MaxWidth]format.BlockRange
}

// tryAdd extends the run by a record's segments, unless it would exceed a limit or read through a long gap.
func (r *recordRun) tryAdd(index int, segments []format.Segment) bool {
	extended, fits := r.blocks, true
	for _, segment := range segments {
		previous := extended[segment.Slot]
		extended[segment.Slot] = previous.Extend(segment.Blocks)
		fits = fits && extended[segment.Slot].Count() <= min(maxRunUnitBlocks, previous.Count()+segment.Blocks.Count()+smallUnitBlocks)
	}
	var blockCount uint32
	for _, blocks := range extended {
		blockCount += blocks.Count()
	}
	if len(r.indexes) > 0 && (!fits || blockCount > maxRunBlocks) {
		return false
	}
	r.blocks = extended
	r.indexes = append(r.indexes, index)
	return true
}

// ReadRecords is ReadRecord for each of entries. Records that are close to each other share drive reads.
// After an error other than format.ErrCorrupt, the remaining records of that extent fail with it too.
func (r *Reader) ReadRecords(ctx context.Context, entries []format.RecordEntry) ([]format.Record, []error) {
	records, failures := make([]format.Record, len(entries)), make([]error, len(entries))
	extentFailures := map[uint64]error{}
	for _, run := range planRuns(entries) {
		extentID := entries[run.indexes[0]].Locator.ExtentId
		if extentFailures[extentID] == nil {
			r.readRun(ctx, run, entries, records)
		}
		for _, index := range run.indexes {
			if records[index].Data != nil {
				continue
			}
			failures[index] = extentFailures[extentID]
			if failures[index] == nil {
				records[index], failures[index] = r.ReadRecord(ctx, entries[index])
			}
			if !errors.Is(failures[index], format.ErrCorrupt) {
				extentFailures[extentID] = failures[index]
			}
		}
	}
	return records, failures
}

// planRuns divides entries into runs, in the order of their positions on the drives.
func planRuns(entries []format.RecordEntry) []*recordRun {
	order := make([]int, len(entries))
	for index := range order {
		order[index] = index
	}
	slices.SortFunc(order, func(first, second int) int {
		a, b := entries[first].Locator, entries[second].Locator
		return cmp.Or(cmp.Compare(a.ExtentId, b.ExtentId), cmp.Compare(a.StripeBlock, b.StripeBlock), cmp.Compare(a.Offset, b.Offset))
	})
	var runs []*recordRun
	for position, index := range order {
		locator := entries[index].Locator
		var segments []format.Segment
		if layout, err := format.ParseLocator(locator); err == nil {
			segments = layout.FindSegments(format.LocateRecord(locator))
		}
		if position == 0 || entries[order[position-1]].Locator.ExtentId != locator.ExtentId || !runs[len(runs)-1].tryAdd(index, segments) {
			runs = append(runs, &recordRun{})
			runs[len(runs)-1].tryAdd(index, segments)
		}
	}
	return runs
}

// readRun sets those records of run that it can read and verify. ReadRecord finds the error of each other one.
func (r *Reader) readRun(ctx context.Context, run *recordRun, entries []format.RecordEntry, records []format.Record) {
	var segments []format.Segment
	for slot, blocks := range run.blocks {
		if blocks.Count() > 0 {
			segments = append(segments, format.Segment{Slot: slot, Blocks: blocks})
		}
	}
	first := entries[run.indexes[0]].Locator
	_ = r.readSegments(ctx, first.ExtentId, erasure.Geometry(first.Geometry), segments, func(windows []format.BlockWindow) error {
		for _, index := range run.indexes {
			if layout, err := format.ParseLocator(entries[index].Locator); err == nil {
				records[index], _ = format.CopyRecord(layout, windows, entries[index])
			}
		}
		return nil
	})
}
