package drive

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/drive/drivepb"
)

const (
	// Each listing reads the lengths of all known files again, in batches of recheckedFileCount, to find those that were changed
	// outside this process. A disk that seeks for each inode starts no batch after recheckTimeout, and continues in the next listing.
	recheckedFileCount = 256
	recheckTimeout     = 2 * time.Second
	// Beyond maxUnscheduledFileCount unknown lengths, a listing waits for the scheduler before each batch of scheduledFileCount.
	maxUnscheduledFileCount = 256
	scheduledFileCount      = 16

	unknownBlockCount = math.MaxUint32
)

// fileEntry is a shard file in a fileTable.
type fileEntry struct {
	extentID         uint64
	slot, blockCount uint32
}

func compareFileEntries(a, b fileEntry) int {
	return cmp.Or(cmp.Compare(a.extentID, b.extentID), cmp.Compare(a.slot, b.slot))
}

// fileTable holds the lengths of one group's files, because a disk seeks for each inode. The directory alone decides
// which files exist. A listing that times out keeps the lengths that it has read.
type fileTable struct {
	// listingToken is full during a listing, and guards the next two fields.
	listingToken chan struct{}
	entries      []fileEntry // Sorted.
	recheckIndex int

	// modifiedKeys has the files whose writers have ended since the last listing. drive.mutex guards it.
	modifiedKeys map[fileKey]bool
}

// recordModificationLocked follows the last operation of a fileWriter.
func (d *drive) recordModificationLocked(key fileKey) {
	if table := d.fileTables[key.groupID()]; table != nil {
		table.modifiedKeys[key] = true
	}
}

func (d *drive) findFileTable(groupID uint32) *fileTable {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.fileTables[groupID] == nil {
		d.fileTables[groupID] = &fileTable{listingToken: make(chan struct{}, 1), modifiedKeys: map[fileKey]bool{}}
	}
	return d.fileTables[groupID]
}

// listShardFiles reflects every modification that this process has completed before the call.
func (d *drive) listShardFiles(ctx context.Context, groupID uint32) (*drivepb.ShardFileList, error) {
	table := d.findFileTable(groupID)
	select {
	case table.listingToken <- struct{}{}:
		defer func() { <-table.listingToken }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	d.forgetModifiedLengths(table, groupID)
	names, err := d.listDirectory(formatGroupDirectory(groupID))
	if err != nil {
		return nil, err
	}
	list := &drivepb.ShardFileList{}
	listTombstones(list, groupID, names)
	table.replaceEntries(groupID, names)
	if err := d.recheckLengths(table); err != nil {
		return nil, err
	}
	if err := d.readUnknownLengths(ctx, table); err != nil {
		return nil, err
	}
	var totalBytes int64
	for _, entry := range table.entries {
		if entry.blockCount != unknownBlockCount {
			list.Files = append(list.Files, &drivepb.ShardFile{ExtentId: entry.extentID, Slot: entry.slot, BlockCount: entry.blockCount})
			totalBytes += int64(entry.blockCount) * BlockSize
		}
	}
	d.mutex.Lock()
	d.groupBytes[groupID] = totalBytes
	d.mutex.Unlock()
	return list, d.checkDirectory()
}

// forgetModifiedLengths covers the files that have a writer, or had one since the last listing.
func (d *drive) forgetModifiedLengths(table *fileTable, groupID uint32) {
	d.mutex.Lock()
	keys := table.modifiedKeys
	table.modifiedKeys = map[fileKey]bool{}
	for key := range d.writers {
		if key.groupID() == groupID {
			keys[key] = true
		}
	}
	d.mutex.Unlock()
	for key := range keys {
		if index, found := slices.BinarySearchFunc(table.entries, fileEntry{extentID: key.extentID, slot: uint32(key.slot)}, compareFileEntries); found {
			table.entries[index].blockCount = unknownBlockCount
		}
	}
}

// replaceEntries makes the table hold the shard files among names.
func (t *fileTable) replaceEntries(groupID uint32, names []string) {
	entries := make([]fileEntry, 0, len(names))
	for _, name := range names {
		if key, isShardFile := parseShardFileName(groupID, name); isShardFile {
			entry := fileEntry{extentID: key.extentID, slot: uint32(key.slot), blockCount: unknownBlockCount}
			if index, found := slices.BinarySearchFunc(t.entries, entry, compareFileEntries); found {
				entry = t.entries[index]
			}
			entries = append(entries, entry)
		}
	}
	slices.SortFunc(entries, compareFileEntries)
	t.entries = entries
}

// recheckLengths forgets all lengths of table if a file has changed outside this process, because such a fault rarely affects one file.
func (d *drive) recheckLengths(table *fileTable) error {
	batchCount, startTime := max((len(table.entries)+recheckedFileCount-1)/recheckedFileCount, 1), time.Now()
	for range batchCount {
		table.recheckIndex = (table.recheckIndex + 1) % batchCount
		if err := d.recheckBatch(table, batchCount); err != nil || time.Since(startTime) >= recheckTimeout {
			return err
		}
	}
	return nil
}

// recheckBatch takes files that are spread over the table, so that it meets any long run of changed ones.
func (d *drive) recheckBatch(table *fileTable, stride int) error {
	for index := table.recheckIndex; index < len(table.entries); index += stride {
		entry := &table.entries[index]
		knownCount := entry.blockCount
		if knownCount == unknownBlockCount {
			continue
		}
		entry.blockCount = unknownBlockCount
		if err := d.readLengths([]*fileEntry{entry}); err != nil {
			return err
		}
		if entry.blockCount != knownCount && !d.isModified(table, fileKey{extentID: entry.extentID, slot: int(entry.slot)}) {
			for index := range table.entries {
				table.entries[index].blockCount = unknownBlockCount
			}
			break
		}
	}
	return nil
}

// isModified reports whether this process may have modified the file of key since forgetModifiedLengths.
func (d *drive) isModified(table *fileTable, key fileKey) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return table.modifiedKeys[key] || d.writers[key] != nil
}

// readUnknownLengths leaves the length of a file unknown if it was deleted meanwhile.
func (d *drive) readUnknownLengths(ctx context.Context, table *fileTable) error {
	var unknown []*fileEntry
	for index := range table.entries {
		if table.entries[index].blockCount == unknownBlockCount {
			unknown = append(unknown, &table.entries[index])
		}
	}
	unscheduledCount := min(len(unknown), maxUnscheduledFileCount)
	if err := d.readLengths(unknown[:unscheduledCount]); err != nil {
		return err
	}
	for batch := range slices.Chunk(unknown[unscheduledCount:], scheduledFileCount) {
		if err := ctx.Err(); err != nil {
			return err
		}
		grant, err := d.scheduler.acquire(ctx, ClassRepair, 0)
		if err != nil {
			return err
		}
		err = d.readLengths(batch)
		if d.scheduler.release(grant); err != nil {
			return err
		}
	}
	return nil
}

func (d *drive) readLengths(entries []*fileEntry) error {
	for _, entry := range entries {
		size, err := d.filesystem.ReadSize(ShardFilePath(entry.extentID, int(entry.slot)))
		if err == nil {
			entry.blockCount = uint32(size / BlockSize)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
