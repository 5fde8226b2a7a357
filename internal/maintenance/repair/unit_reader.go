package repair

import (
	"context"
	"fmt"
	"slices"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/extent/format"
)

// windowBlocks is the size of one read, partial sum and write: 1 MiB.
const windowBlocks = 256

// unitReader cuts one version of a shard (the destination's file, another drive's file, or the decoded
// blocks) into verified units. Unit boundaries are known only from the headers, so it fetches windows
// and carries an incomplete unit over to the next one. Positions must not decrease.
type unitReader struct {
	extentID uint64
	slot     int
	endBlock uint32
	// windowCount is the number of windows that one fetch reads ahead. Zero stands for one.
	windowCount int
	// fetch fills blocks, at most windowCount windows, with the shard's blocks and their trailers.
	fetch func(ctx context.Context, firstBlock uint32, blocks []byte) (drive.BlockStates, error)

	firstBlock uint32
	buffer     *buffer.Buffer
	states     drive.BlockStates
}

// readUnit returns the unit at position, which is valid until the next call. It does not read ahead
// beyond readAheadEnd.
func (r *unitReader) readUnit(ctx context.Context, position, readAheadEnd uint32) ([]byte, error) {
	block, err := r.readBlocks(ctx, position, 1, readAheadEnd)
	if err != nil {
		return nil, err
	}
	header, err := format.ParseUnitHeader(block, r.extentID, position)
	if err != nil {
		return nil, err
	}
	unit, err := r.readBlocks(ctx, position, header.BlockCount, readAheadEnd)
	if err != nil {
		return nil, err
	}
	return unit, header.VerifyUnit(r.slot, unit)
}

// addTrailers completes decoded blocks, and returns their states.
func (r *unitReader) addTrailers(firstBlock uint32, blocks []byte) drive.BlockStates {
	drive.WriteTrailers(blocks, r.extentID, r.slot, firstBlock)
	return make(drive.BlockStates, len(blocks)/drive.BlockSize)
}

// hasUnit reports whether the whole unit at position is buffered.
func (r *unitReader) hasUnit(position uint32) bool {
	if position < r.firstBlock || position >= r.getBufferEnd() {
		return false
	}
	header, err := format.ParseUnitHeader(r.buffer.Bytes[(position-r.firstBlock)*drive.BlockSize:][:drive.BlockSize], r.extentID, position)
	return err == nil && header.BlockCount <= r.getBufferEnd()-position
}

func (r *unitReader) getBufferEnd() uint32 { return r.firstBlock + uint32(len(r.states)) }

func (r *unitReader) readBlocks(ctx context.Context, position, blockCount, readAheadEnd uint32) ([]byte, error) {
	end := position + blockCount
	if end > r.endBlock || end < position {
		return nil, fmt.Errorf("%d blocks at block %d exceed the length of %d: %w", blockCount, position, r.endBlock, drive.ErrAbsent)
	}
	for r.getBufferEnd() < end {
		start := max(position, r.getBufferEnd())
		if err := r.extendBuffer(ctx, position, start, min(max(end, readAheadEnd), start+uint32(max(r.windowCount, 1))*windowBlocks, r.endBlock)); err != nil {
			return nil, err
		}
	}
	offset := position - r.firstBlock
	return r.buffer.Bytes[offset*drive.BlockSize:][:blockCount*drive.BlockSize], r.states[offset:][:blockCount].Err(position)
}

// extendBuffer keeps the blocks from position to start, and fetches those from start to end.
func (r *unitReader) extendBuffer(ctx context.Context, position, start, end uint32) error {
	extended := buffer.Get(int(end-position) * drive.BlockSize)
	states, err := r.fetch(ctx, start, extended.Bytes[(start-position)*drive.BlockSize:])
	if err != nil {
		extended.Release()
		return err
	}
	if start > position {
		copy(extended.Bytes, r.buffer.Bytes[(position-r.firstBlock)*drive.BlockSize:])
		states = slices.Concat(r.states[position-r.firstBlock:], states)
	}
	r.buffer.Release()
	r.firstBlock, r.buffer, r.states = position, extended, states
	return nil
}

// findGapEnd returns the end of the first run of invalid blocks at or after position, as far as it is
// known, or unknownEnd if the run may continue beyond the buffer.
func (r *unitReader) findGapEnd(position, unknownEnd uint32) uint32 {
	if position < r.firstBlock || position >= r.getBufferEnd() {
		return unknownEnd
	}
	states := r.states[position-r.firstBlock:]
	gapStart := slices.IndexFunc(states, func(state drive.BlockState) bool { return state != drive.BlockValid })
	if gapLength := slices.Index(states[max(gapStart, 0):], drive.BlockValid); gapLength >= 0 {
		return position + uint32(max(gapStart, 0)+gapLength)
	}
	return unknownEnd
}

// discard drops the buffered blocks.
func (r *unitReader) discard() {
	r.buffer.Release()
	r.firstBlock, r.buffer, r.states = 0, nil, nil
}
