package packer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/rpc"
)

// Verify reads every block of every slot from the medium, and decodes none. It calls visit, in order, with
// the entry and the verified bytes of each stored record; the bytes are valid during the call. It then has
// two sites confirm that the extent is still complete, and that deletions are not suspended.
func (e *Extent) Verify(ctx context.Context, visit func(format.RecordEntry, []byte) error) error {
	for _, header := range e.headers {
		if err := e.verifyStripe(ctx, header, visit); err != nil {
			return fmt.Errorf("verify the stripe at block %d of extent %#x: %w", header.StripeBlock, e.row.Id, err)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, driveTimeout)
	defer cancel()
	state, err := e.Table.ReadDeletionState(ctx, cluster.ExtentGroupID(e.row.Id), []uint64{e.row.Id})
	if err != nil {
		return err
	}
	return e.checkRow(state.Extents[e.row.Id])
}

// verifyStripe transfers the data units. The drives of the parity units check their blocks, and send only
// the XOR of them, which must form a code word with that of the data units.
func (e *Extent) verifyStripe(ctx context.Context, header format.UnitHeader, visit func(format.RecordEntry, []byte) error) error {
	width, dataSlots := e.geometry.Width(), e.geometry.DataSlots()
	units, folds, failures := make([]*buffer.Buffer, width), make([][]byte, width), make([]error, width)
	defer func() {
		for _, unit := range units {
			unit.Release()
		}
	}()
	extent.RunForSlots(e.geometry.Slots(), func(slot int) {
		if dataSlots.Contains(slot) {
			units[slot] = buffer.Get(int(header.BlockCount) * drive.BlockSize)
			failures[slot] = e.readUnit(ctx, slot, header, units[slot].Bytes)
			return
		}
		ctx, cancel := context.WithTimeout(ctx, driveTimeout)
		defer cancel()
		states, fold, err := e.Drives.VerifyAndFold(ctx, drive.ClassRepack, e.shards[slot], header.StripeBlock, header.BlockCount)
		folds[slot] = fold
		failures[slot] = errors.Join(err, states.Err(header.StripeBlock))
	})
	if err := errors.Join(failures...); err != nil {
		return err
	}
	windows := make([]format.BlockWindow, width)
	for slot := range dataSlots.All() {
		if err := header.VerifyUnit(slot, units[slot].Bytes); err != nil {
			return err
		}
		windows[slot] = format.BlockWindow{Start: header.StripeBlock, Bytes: units[slot].Bytes}
		folds[slot] = drive.FoldBlocks(units[slot].Bytes)
	}
	if !e.geometry.IsCodeWord(folds, e.geometry.Slots()) {
		return fmt.Errorf("%w: the parity does not match the data", format.ErrCorrupt)
	}
	return visitRecords(header, windows, visit)
}

// readUnit fills unit from the drive of slot, and waits for the link before each request.
func (e *Extent) readUnit(ctx context.Context, slot int, header format.UnitHeader, unit []byte) error {
	var blockOffset uint32
	for _, blockCount := range e.Drives.SplitTransfer(header.BlockCount) {
		drives, err := e.Drives.WaitForLink(ctx, time.Now(), drive.ClassRepack, rpc.Receive, e.shards[slot], blockCount)
		if err != nil {
			return err
		}
		readCtx, cancel := context.WithTimeout(ctx, driveTimeout)
		blocks, err := drives.Read(readCtx, drive.ClassRepack, e.shards[slot], header.StripeBlock+blockOffset, blockCount)
		cancel()
		if err != nil {
			return err
		}
		copy(unit[blockOffset*drive.BlockSize:], blocks.Bytes)
		blocks.Release()
		blockOffset += blockCount
	}
	return nil
}

func visitRecords(header format.UnitHeader, windows []format.BlockWindow, visit func(format.RecordEntry, []byte) error) error {
	entries, err := format.ReadRecordTable(header, windows)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		record, err := format.CopyRecord(header.Layout(), windows, entry)
		if err != nil {
			return err
		}
		err = visit(entry, record.Data.Bytes)
		record.Data.Release()
		if err != nil {
			return err
		}
	}
	return nil
}
