package drive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"

	"github.com/tristore/tristore/internal/drive/drivefs"
)

// maxQueuedBytes bounds the blocks that wait for one drive.
const maxQueuedBytes = 64 << 20

func checkBlockRange(firstBlock uint32, blockCount int) error {
	if blockCount < 1 || blockCount > MaxRequestBlocks || firstBlock > math.MaxUint32-uint32(blockCount) {
		return fmt.Errorf("%w: %d blocks at block %d, expected 1 to %d blocks", ErrInvalidRequest, blockCount, firstBlock, MaxRequestBlocks)
	}
	return nil
}

// submitWrite queues a write without blocking, and calls write.done with its result.
func (d *drive) submitWrite(key fileKey, generation uint64, write operation) {
	err := checkBlockRange(write.firstBlock, len(write.blocks)/BlockSize)
	if len(write.blocks)%BlockSize != 0 {
		err = fmt.Errorf("%w: %d bytes are not whole blocks", ErrInvalidRequest, len(write.blocks))
	}
	d.mutex.Lock()
	if err == nil {
		err = d.failure
	}
	if _, isDeleted := d.deletionTimes[key.extentID]; err == nil && isDeleted {
		err = fmt.Errorf("%w: extent %016x is deleted", ErrFenced, key.extentID)
	}
	if err == nil && !write.isRepair {
		err = d.checkFencesLocked(key, generation)
	}
	if err == nil && d.queuedBytes+len(write.blocks) > maxQueuedBytes {
		err = fmt.Errorf("%w: %d bytes are queued", ErrBusy, d.queuedBytes)
	}
	if err == nil {
		d.queuedBytes += len(write.blocks)
		d.findWriterLocked(key).enqueueLocked(write)
	}
	d.mutex.Unlock()
	if err != nil {
		write.done(err)
	}
}

// writeRepair waits for the scheduler before it enters the file's queue, so that a throttled repair
// never delays the appends behind it.
func (d *drive) writeRepair(ctx context.Context, class Class, key fileKey, firstBlock, syncedEnd uint32, blocks []byte) error {
	grant, err := d.scheduler.acquire(ctx, class, len(blocks))
	if err != nil {
		return err
	}
	defer d.scheduler.release(grant)
	result := make(chan error, 1)
	d.submitWrite(key, 0, operation{class: class, firstBlock: firstBlock, syncedEnd: syncedEnd, blocks: blocks, isRepair: true, done: func(err error) { result <- err }})
	return <-result
}

// runOnFile runs action after the operations that are queued for the file, and classifies its error.
func (d *drive) runOnFile(key fileKey, action func(*fileWriter) error) error {
	result := make(chan error, 1)
	d.mutex.Lock()
	if d.failure != nil {
		result <- d.failure
	} else {
		writer := d.findWriterLocked(key)
		writer.enqueueLocked(operation{done: func(err error) { result <- err }, run: func() error {
			if err := d.getFailure(); err != nil {
				return err
			}
			return d.classifyWriteError(action(writer))
		}})
	}
	d.mutex.Unlock()
	return <-result
}

// runOnExistingFile is runOnFile with the file open. It does nothing if the file does not exist.
func (d *drive) runOnExistingFile(key fileKey, action func(*fileWriter) error) error {
	return d.runOnFile(key, func(writer *fileWriter) error {
		if err := writer.checkFile(); err != nil && !errors.Is(err, ErrAbsent) {
			return err
		}
		if err := writer.openFile(drivefs.ModeWrite); err != nil {
			if errors.Is(err, fs.ErrNotExist) {
				return d.checkDirectory()
			}
			return err
		}
		return action(writer)
	})
}

func (d *drive) sync(key fileKey) (blockCount uint32, err error) {
	err = d.runOnExistingFile(key, func(writer *fileWriter) error {
		blockCount = uint32(writer.writtenSize / BlockSize)
		return errors.Join(writer.syncFile(), writer.closeFile(), d.checkDirectory())
	})
	return blockCount, err
}

// trim shortens a file to blockCount blocks, or deletes it if blockCount is zero. A generation other
// than zero makes it subject to the group fence.
func (d *drive) trim(key fileKey, blockCount uint32, generation uint64) error {
	return d.runOnExistingFile(key, func(writer *fileWriter) error {
		d.mutex.Lock()
		err := d.checkGroupFenceLocked(key.groupID(), generation)
		d.mutex.Unlock()
		if err != nil && generation != 0 {
			return err
		}
		removesBlocks := writer.writtenSize > int64(blockCount)*BlockSize
		writer.writtenSize = min(writer.writtenSize, int64(blockCount)*BlockSize)
		if err := writer.closeFile(); err != nil || blockCount > 0 && !removesBlocks {
			return err
		}
		if blockCount > 0 { // A power loss must not bring back blocks that an erasure has reported as gone.
			if err := writer.openFile(drivefs.ModeWrite); err != nil {
				return err
			}
			return errors.Join(writer.syncFile(), writer.closeFile())
		}
		if err := d.filesystem.Remove(key.path()); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return d.filesystem.SyncDirectory(formatGroupDirectory(key.groupID()))
	})
}

// closeIdleFiles closes the files that were not written during the last idleCheckCount calls.
func (d *drive) closeIdleFiles() {
	const idleCheckCount = 5
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, writer := range d.writers {
		if writer.idleChecks++; writer.idleChecks > idleCheckCount && !writer.isRunning && d.failure == nil {
			writer.enqueueLocked(operation{run: func() error { return d.classifyWriteError(writer.closeFile()) }})
		}
	}
}
