package drive

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/drive/drivefs"
)

// A write or a sync succeeds on a file that was unlinked, replaced, truncated or rolled back. The first checks in this
// file return ErrAbsent for such a file, and close it, so that the next operation opens what a restart would find.

// checkFile detects the changes of the open file since its last write.
func (w *fileWriter) checkFile() error {
	if w.file == nil {
		return nil
	}
	previousTime := w.modificationTime
	if err := w.refreshStatus(); err != nil || w.modificationTime == previousTime || w.lastWriteEnd == 0 {
		return err
	}
	// An older copy has the same size if the later writes used preallocated space.
	return w.verifyBlock(w.lastWriteEnd - 1)
}

// refreshStatus requires that the path names the open file, and that the file has at least allocatedSize bytes.
func (w *fileWriter) refreshStatus() error {
	status, err := w.file.Stat()
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return w.discardFile(err)
	case err != nil:
		return w.drive.classifyPathError(err)
	case status.Size < w.allocatedSize:
		return w.discardFile(fmt.Errorf("the size is %d, expected %d", status.Size, w.allocatedSize))
	}
	w.modificationTime = status.ModificationTime
	return nil
}

// checkSyncedBlock detects the changes from before the file was opened. It requires that the block before
// syncedEnd is valid, and reads it unless the open file is known to have an earlier one.
func (w *fileWriter) checkSyncedBlock(syncedEnd uint32) error {
	if syncedEnd == 0 || syncedEnd > w.firstKnownBlock {
		return nil
	}
	err := w.verifyBlock(syncedEnd - 1)
	if err == nil {
		w.firstKnownBlock = syncedEnd - 1
	}
	return err
}

func (w *fileWriter) verifyBlock(index uint32) error {
	block := buffer.Get(BlockSize)
	defer block.Release()
	states, err := w.drive.readFile(w.key, drivefs.ModeRead, index, block.Bytes)
	if err == nil && !states.AllValid() {
		return w.discardFile(fmt.Errorf("the synced block %d is not valid", index))
	}
	return err
}

// discardFile closes the file and leaves its size, which the inventory compares with the seal.
func (w *fileWriter) discardFile(cause error) error {
	if err := errors.Join(w.closeDescriptor(), w.drive.checkDirectory()); err != nil {
		return err
	}
	w.drive.logger.Warn("shard file was deleted or modified by another program, or trimmed before a late append", "file", w.key.path(), "error", cause)
	return fmt.Errorf("%w: the file was deleted or modified: %s", ErrAbsent, cause.Error())
}

// readBack reads the blocks of a repair. A write remaps a bad sector, so an error or a difference fails the drive.
// Repair would otherwise count shards that cannot be read.
func (w *fileWriter) readBack(firstBlock, endBlock uint32, written [][]byte) error {
	file, err := w.drive.filesystem.Open(w.key.path(), drivefs.ModeRead)
	if errors.Is(err, fs.ErrNotExist) {
		return w.discardFile(err)
	}
	if err != nil {
		return err
	}
	blocks := buffer.Get(int(endBlock-firstBlock) * BlockSize)
	defer blocks.Release()
	byteCount, err := file.ReadAt(blocks.Bytes, int64(firstBlock)*BlockSize)
	// A short read shows a truncated file, which is no fault of the drive.
	if err == nil && !bytes.HasPrefix(bytes.Join(written, nil), blocks.Bytes[:byteCount]) {
		err = fmt.Errorf("blocks %d to %d of %s differ from those that were just written", firstBlock, endBlock-1, w.key.path())
	}
	return errors.Join(err, file.Close())
}
