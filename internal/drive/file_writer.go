package drive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/drive/drivefs"
)

// maxPreallocationBytes limits the space that an open file holds beyond its last block. Below the
// limit a file doubles, so that a small extent wastes little (journal/shard-file-io.md).
const maxPreallocationBytes = 8 << 20

// operation is a write of blocks, or any other action if run is set.
type operation struct {
	run        func() error
	class      Class
	firstBlock uint32
	syncedEnd  uint32 // See Client.Append.
	blocks     []byte
	isRepair   bool
	done       func(error) // Optional if run is set.
	// prefersLatency selects a blocking write, if the operation is the last of its batch.
	prefersLatency bool
}

// fileWriter executes all modifications of one shard file in order. It has a goroutine only while
// operations are queued. Writes that queue up during a sync share the next one.
type fileWriter struct {
	drive *drive
	key   fileKey
	stall stallCounter

	// Guarded by drive.mutex.
	queue      []operation
	isRunning  bool
	idleChecks int
	cancelWait context.CancelFunc // Of the last background append that asked the scheduler.

	// Used only by the running goroutine.
	file          drivefs.File
	isEntrySynced bool
	writtenSize   int64 // The file is preallocated from here to allocatedSize.
	allocatedSize int64
	// The evidence for checkFile and checkSyncedBlock, since the file was opened.
	modificationTime int64
	lastWriteEnd     uint32
	firstKnownBlock  uint32 // The lowest block that was written or verified.
}

func (d *drive) findWriterLocked(key fileKey) *fileWriter {
	writer := d.writers[key]
	if writer == nil {
		writer = &fileWriter{drive: d, key: key}
		d.writers[key] = writer
	}
	return writer
}

func (w *fileWriter) enqueueLocked(next operation) {
	w.queue, w.idleChecks = append(w.queue, next), 0
	if next.isRepair && w.cancelWait != nil {
		w.cancelWait()
	}
	if !w.isRunning {
		w.isRunning = true
		w.drive.writerPool.StartTask(w.run)
	}
}

func (w *fileWriter) run() {
	for batch := w.takeBatch(); batch != nil; batch = w.takeBatch() {
		var err error
		if batch[0].run != nil {
			err = w.stall.runModification(batch[0].run)
		} else {
			batch, err = w.executeWrites(batch)
		}
		for _, finished := range batch {
			if finished.done != nil {
				finished.done(err)
			}
		}
		if w.drive.openFileCount.Load() > int32(w.drive.config.MaxOpenFiles) {
			_ = w.drive.classifyWriteError(w.closeFile()) // Fails the drive if necessary.
		}
	}
}

// takeBatch returns one action, or all leading writes of one kind. It returns nil to end the goroutine.
func (w *fileWriter) takeBatch() []operation {
	w.drive.mutex.Lock()
	defer w.drive.mutex.Unlock()
	if len(w.queue) == 0 {
		w.queue, w.isRunning = nil, false
		if w.file == nil {
			delete(w.drive.writers, w.key)
			w.drive.recordModificationLocked(w.key)
		}
		return nil
	}
	first, count := w.queue[0], 1
	for first.run == nil && count < len(w.queue) && w.queue[count].run == nil &&
		w.queue[count].class == first.class && w.queue[count].isRepair == first.isRepair {
		count++
	}
	batch := w.queue[:count:count]
	w.queue = w.queue[count:]
	return batch
}

// executeWrites completes the writes with wrong trailers, and returns the others with their result.
func (w *fileWriter) executeWrites(batch []operation) ([]operation, error) {
	d, class, isRepair := w.drive, batch[0].class, batch[0].isRepair
	valid, byteCount := batch[:0], 0
	for _, write := range batch {
		byteCount += len(write.blocks)
		if err := VerifyBlocks(write.blocks, w.key.extentID, w.key.slot, write.firstBlock).Err(write.firstBlock); err != nil {
			write.done(fmt.Errorf("%w: wrong trailer: %w", ErrInvalidRequest, err))
		} else {
			valid = append(valid, write)
		}
	}
	defer func() {
		d.mutex.Lock()
		d.queuedBytes -= byteCount
		d.mutex.Unlock()
	}()
	if err := d.getFailure(); err != nil || len(valid) == 0 {
		return valid, err
	}
	if !isRepair {
		if grant, err := w.acquireGrant(class, byteCount); err == nil {
			grant.isRecoveryWrite = cluster.IsRecoveryExtent(w.key.extentID)
			defer d.scheduler.release(grant)
		} else if !errors.Is(err, context.Canceled) {
			return valid, err
		}
	}
	start := time.Now()
	if err := w.stall.runModification(func() error { return w.writeAndSync(valid) }); err != nil {
		return valid, d.classifyWriteError(err)
	}
	d.metrics.writeSeconds.Observe(time.Since(start).Seconds())
	d.metrics.writtenBytes[class].Add(float64(byteCount))
	return valid, d.getFailure()
}

// acquireGrant waits for the scheduler on behalf of appends. It returns context.Canceled once a repair write
// is queued behind them: that holds a grant which they may be waiting for, so they proceed under it.
func (w *fileWriter) acquireGrant(class Class, byteCount int) (grant, error) {
	if class == ClassClient { // Never waits for another class.
		return w.drive.scheduler.acquire(context.Background(), class, byteCount)
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	w.drive.mutex.Lock()
	w.cancelWait = cancel
	if slices.ContainsFunc(w.queue, func(queued operation) bool { return queued.isRepair }) {
		cancel()
	}
	w.drive.mutex.Unlock()
	return w.drive.scheduler.acquire(ctx, class, byteCount)
}

// writeAndSync allocates the file first, so that each write is durable by itself.
func (w *fileWriter) writeAndSync(batch []operation) error {
	if err := w.checkFile(); err != nil {
		return err
	}
	if err := w.openOrCreateFile(batch[0].class); err != nil {
		return err
	}
	var end int64
	for _, write := range batch {
		if err := w.checkSyncedBlock(write.syncedEnd); err != nil {
			return err
		}
		end = max(end, int64(write.firstBlock)*BlockSize+int64(len(write.blocks)))
	}
	if err := w.growFile(end, batch[0].class, !batch[0].isRepair); err != nil {
		return err
	}
	previousSize := w.writtenSize
	w.writtenSize = max(w.writtenSize, end)
	w.file.SetBlockingWrites(batch[len(batch)-1].prefersLatency)
	// Stripes are encoded concurrently, so their units arrive in any order. Each contiguous run costs a sync.
	slices.SortStableFunc(batch, func(a, b operation) int { return cmp.Compare(a.firstBlock, b.firstBlock) })
	parts, isRepair := make([][]byte, 0, len(batch)), batch[0].isRepair
	for len(batch) > 0 {
		firstBlock, nextBlock := batch[0].firstBlock, batch[0].firstBlock
		for ; len(batch) > 0 && batch[0].firstBlock == nextBlock; batch = batch[1:] {
			parts = append(parts, batch[0].blocks)
			nextBlock += uint32(len(batch[0].blocks) / BlockSize)
		}
		if err := w.file.WriteAt(parts, int64(firstBlock)*BlockSize); err != nil {
			return err
		}
		// A repair inside the file replaces blocks that were not valid. Zeros count as absent, and set no hasReadError.
		if isRepair && (int64(firstBlock)*BlockSize < previousSize || w.drive.hasReadError.Load()) {
			if err := w.readBack(firstBlock, nextBlock, parts); err != nil {
				return err
			}
		}
		parts = parts[:0]
		w.lastWriteEnd, w.firstKnownBlock = nextBlock, min(w.firstKnownBlock, firstBlock)
	}
	if err := w.syncPath(); err != nil {
		return err
	}
	return w.refreshStatus()
}

// growFile allocates the file up to at least end, unless that would use the class's reserve.
func (w *fileWriter) growFile(end int64, class Class, preallocate bool) error {
	if end <= w.allocatedSize {
		return nil
	}
	volume, err := w.drive.refreshVolume()
	if err != nil {
		return err
	}
	reserve := w.drive.computeReserve(volume, class)
	if cluster.IsRecoveryExtent(w.key.extentID) {
		reserve = ComputeRecoveryExtentReserve(w.drive.computeReserve(volume, ClassRepack))
	}
	spareBytes := volume.AvailableBytes - reserve - (end - w.allocatedSize)
	if spareBytes < 0 {
		w.drive.mutex.Lock()
		w.drive.refusedBytes = end - w.allocatedSize
		w.drive.mutex.Unlock()
		return fmt.Errorf("%w: %d bytes are available, and class %v must leave %d", ErrNoSpace, volume.AvailableBytes, class, reserve)
	}
	if preallocate {
		end += min(end, maxPreallocationBytes, spareBytes/16/BlockSize*BlockSize)
	}
	if err := w.file.Allocate(w.allocatedSize, end-w.allocatedSize); err != nil {
		return err
	}
	w.setAllocatedSize(end)
	return nil
}

func (w *fileWriter) setAllocatedSize(size int64) {
	w.drive.mutex.Lock()
	w.drive.groupBytes[w.key.groupID()] += size - w.allocatedSize
	w.drive.mutex.Unlock()
	w.allocatedSize = size
}

// openOrCreateFile creates a missing file, unless that would use the class's reserve of inodes.
func (w *fileWriter) openOrCreateFile(class Class) error {
	if w.file != nil {
		return nil
	}
	volume, err := w.drive.refreshVolume()
	if err != nil {
		return err
	}
	if cluster.IsRecoveryExtent(w.key.extentID) {
		class = ClassRepack
	}
	if !lacksInodes(volume, class) {
		return w.openFile(drivefs.ModeCreate)
	}
	err = w.openFile(drivefs.ModeWrite)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %d of %d inodes are available, which class %v must leave", ErrNoSpace, volume.AvailableInodeCount, volume.InodeCount, class)
	}
	return err
}

func (w *fileWriter) openFile(mode drivefs.Mode) error {
	if w.file != nil {
		return nil
	}
	file, err := w.drive.filesystem.Open(w.key.path(), mode)
	if errors.Is(err, fs.ErrNotExist) && mode == drivefs.ModeCreate {
		w.drive.setGroupSynced(w.key.groupID(), false)
		if err = w.drive.filesystem.MakeDirectory(formatGroupDirectory(w.key.groupID())); err == nil {
			file, err = w.drive.filesystem.Open(w.key.path(), mode)
		}
	}
	if err != nil {
		return err
	}
	size, err := file.Size()
	if err != nil {
		return errors.Join(err, file.Close())
	}
	w.drive.openFileCount.Add(1)
	w.file, w.isEntrySynced, w.writtenSize, w.allocatedSize = file, false, size, size
	w.lastWriteEnd, w.firstKnownBlock = 0, math.MaxUint32
	return nil
}

// syncFile makes the whole file durable, including what an interrupted write or an earlier process left.
func (w *fileWriter) syncFile() error {
	if err := w.file.Sync(); err != nil {
		return err
	}
	if err := w.syncPath(); err != nil {
		return err
	}
	return w.refreshStatus()
}

// syncPath makes the file's path durable, the first time after it was opened: the process that created
// the file may not have done so.
func (w *fileWriter) syncPath() error {
	if w.isEntrySynced {
		return nil
	}
	d, groupID := w.drive, w.key.groupID()
	if err := d.filesystem.SyncDirectory(formatGroupDirectory(groupID)); err != nil {
		return err
	}
	if !d.isGroupSynced(groupID) {
		if err := d.filesystem.SyncDirectory(shardsDirectory); err != nil {
			return err
		}
		d.setGroupSynced(groupID, true)
	}
	w.isEntrySynced = true
	return nil
}

// closeFile releases the preallocated space. That is not synced: after a crash, a later trim repeats it.
func (w *fileWriter) closeFile() error {
	if w.file == nil {
		return nil
	}
	var err error
	if w.allocatedSize > w.writtenSize {
		var size int64
		if size, err = w.file.Size(); size > w.writtenSize { // Another program may have shortened it.
			err = w.file.Truncate(w.writtenSize)
		}
		w.setAllocatedSize(w.writtenSize)
	}
	return errors.Join(err, w.closeDescriptor())
}

func (w *fileWriter) closeDescriptor() error {
	err := w.file.Close()
	w.file = nil
	w.drive.openFileCount.Add(-1)
	return err
}

func (d *drive) isGroupSynced(groupID uint32) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.syncedGroups[groupID]
}

func (d *drive) setGroupSynced(groupID uint32, isSynced bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.syncedGroups[groupID] = isSynced
}
