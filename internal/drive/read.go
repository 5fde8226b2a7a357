package drive

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"strconv"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/drive/drivefs"
)

// read returns blocks with their states. If allowCache is set it tries the page cache first, but only
// the medium can show that a block is not valid.
func (d *drive) read(ctx context.Context, class Class, readID uint64, key fileKey, firstBlock, blockCount uint32, allowCache bool) (*buffer.Buffer, BlockStates, error) {
	if err := checkBlockRange(firstBlock, int(blockCount)); err != nil {
		return nil, nil, err
	}
	byteCount := int(blockCount) * BlockSize
	grant, err := d.scheduler.acquireForRead(ctx, class, byteCount, readID)
	if err != nil {
		return nil, nil, err
	}
	defer d.scheduler.release(grant)
	defer d.readStall.finishRead(d.readStall.startRead())
	d.metrics.readBytes[class].Add(float64(byteCount))

	blocks := buffer.Get(byteCount)
	if allowCache {
		if states, err := d.readFile(key, drivefs.ModeReadCached, firstBlock, blocks.Bytes); err == nil && states.AllValid() {
			return blocks, states, nil
		}
	}
	states, err := d.readFile(key, drivefs.ModeRead, firstBlock, blocks.Bytes)
	if err == nil && !states.AllValid() {
		err = d.checkDirectory()
	}
	if err != nil {
		blocks.Release()
		return nil, nil, err
	}
	if slices.Contains(states, BlockCorrupt) {
		d.hasReadError.Store(true)
		d.metrics.corruptReads.Inc()
		d.logger.Warn("shard file has a corrupt block", "file", key.path(), "error", states.Err(firstBlock))
	}
	return blocks, states, nil
}

func (d *drive) readFile(key fileKey, mode drivefs.Mode, firstBlock uint32, blocks []byte) (BlockStates, error) {
	file, err := d.filesystem.Open(key.path(), mode)
	switch {
	case err == nil:
		defer file.Close()
		return d.readBlocks(file, key, firstBlock, blocks)
	case errors.Is(err, fs.ErrNotExist):
		clear(blocks)
		return slices.Repeat(BlockStates{BlockAbsent}, len(blocks)/BlockSize), nil
	case isResourceShortage(err):
		return nil, err
	default:
		return nil, d.fail(err)
	}
}

// readBlocks bisects the range after a read error, so that an unreadable sector costs one block.
func (d *drive) readBlocks(file drivefs.File, key fileKey, firstBlock uint32, blocks []byte) (BlockStates, error) {
	count, err := file.ReadAt(blocks, int64(firstBlock)*BlockSize)
	if err == nil {
		clear(blocks[count:])
		return VerifyBlocks(blocks, key.extentID, key.slot, firstBlock), nil
	}
	if isResourceShortage(err) {
		return nil, err
	}
	d.hasReadError.Store(true)
	half := len(blocks) / BlockSize / 2
	if half == 0 {
		clear(blocks)
		return BlockStates{BlockCorrupt}, nil
	}
	firstStates, err := d.readBlocks(file, key, firstBlock, blocks[:half*BlockSize])
	if err != nil {
		return nil, err
	}
	secondStates, err := d.readBlocks(file, key, firstBlock+uint32(half), blocks[half*BlockSize:])
	return append(firstStates, secondStates...), err
}

// listDirectory treats a missing directory of a working drive as empty.
func (d *drive) listDirectory(directory string) ([]string, error) {
	names, err := d.filesystem.ListNames(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return names, d.checkDirectory()
}

func (d *drive) listGroups() ([]uint32, error) {
	names, err := d.listDirectory(shardsDirectory)
	if err != nil {
		return nil, err
	}
	var groupIDs []uint32
	for _, name := range names {
		if groupID, err := strconv.ParseUint(name, 10, 32); err == nil {
			groupIDs = append(groupIDs, uint32(groupID))
		}
	}
	slices.Sort(groupIDs)
	return groupIDs, nil
}

// measureShardBytes lists every group once, so that reports include the files of earlier processes.
func (d *drive) measureShardBytes() {
	groupIDs, err := d.listGroups()
	for index := 0; err == nil && index < len(groupIDs); index++ {
		if err = d.getFailure(); err == nil {
			_, err = d.listShardFiles(context.Background(), groupIDs[index])
		}
	}
	if err != nil && !errors.Is(err, ErrUnavailable) {
		d.logger.Warn("shard files could not be listed", "error", err)
	}
}
