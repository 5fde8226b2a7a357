package drivefs

import (
	"io/fs"
	"maps"
	"math"
	"path"
	"slices"
	"syscall"
)

const sectorSize = 512

// page is immutable once stored, so that clones and the synced state share it.
type page = [Alignment]byte

type contents struct {
	size  int64
	pages map[int64]*page // An absent page holds zeros.
}

func (c contents) readPage(index int64) page {
	if stored := c.pages[index]; stored != nil {
		return *stored
	}
	return page{}
}

// inode is a directory if children is not nil, and otherwise a file.
type inode struct {
	children, syncedChildren map[string]*inode
	current, synced          contents
	dirtyPages               []int64
	isRemoved                bool
	modificationCount        int64
}

func newDirectoryInode() *inode { return &inode{children: map[string]*inode{}} }

func newFileInode() *inode {
	return &inode{current: contents{pages: map[int64]*page{}}, synced: contents{pages: map[int64]*page{}}}
}

func (n *inode) visitFiles(name string, visit func(name string, file *inode)) {
	if n.children == nil {
		visit(name, n)
	}
	for _, child := range slices.Sorted(maps.Keys(n.children)) {
		n.children[child].visitFiles(path.Join(name, child), visit)
	}
}

// clone returns a synced copy that has each unsynced change for which survives returns true.
func (n *inode) clone(survives func() bool) *inode {
	if n.children == nil {
		return n.cloneFile(survives)
	}
	directory := newDirectoryInode()
	names := slices.AppendSeq(slices.Collect(maps.Keys(n.children)), maps.Keys(n.syncedChildren))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		child := n.syncedChildren[name]
		if child != n.children[name] && survives() {
			child = n.children[name]
		}
		if child != nil {
			directory.children[name] = child.clone(survives)
		}
	}
	directory.syncedChildren = maps.Clone(directory.children)
	return directory
}

func (n *inode) cloneFile(survives func() bool) *inode {
	result := contents{size: n.synced.size, pages: maps.Clone(n.synced.pages)}
	if n.current.size != n.synced.size && survives() {
		result.size = n.current.size
	}
	for _, index := range n.dirtyPages {
		merged, written := result.readPage(index), n.current.readPage(index)
		// A truncation that is lost must not leave zeros in place of synced data.
		for offset := 0; offset < Alignment && index*Alignment < n.current.size; offset += sectorSize {
			if survives() {
				copy(merged[offset:offset+sectorSize], written[offset:])
			}
		}
		result.pages[index] = &merged
	}
	maps.DeleteFunc(result.pages, func(index int64, _ *page) bool { return index*Alignment >= result.size })
	return &inode{current: result, synced: contents{size: result.size, pages: maps.Clone(result.pages)}}
}

type memoryFile struct {
	owner *Memory
	name  string
	*inode
}

func (f *memoryFile) resize(size int64) error {
	growth := size - f.current.size
	if !f.isRemoved {
		if growth > 0 && f.owner.usedBytes+growth > f.owner.capacityBytes {
			return syscall.ENOSPC
		}
		f.owner.usedBytes += growth
	}
	for index := (size + Alignment - 1) / Alignment; index*Alignment < f.current.size; index++ {
		if f.current.pages[index] != nil {
			delete(f.current.pages, index)
			f.dirtyPages = append(f.dirtyPages, index)
		}
	}
	f.current.size = size
	f.modificationCount++
	return nil
}

func (f *memoryFile) ReadAt(data []byte, offset int64) (count int, err error) {
	err = f.owner.run(OperationRead, f.name, func() error {
		data = data[:max(0, min(int64(len(data)), f.current.size-offset))]
		for count < len(data) {
			stored := f.current.readPage((offset + int64(count)) / Alignment)
			count += copy(data[count:], stored[:])
		}
		return nil
	})
	return count, err
}

// WriteAt has two steps, so that a crash or an injected error can fall between them. Like O_DSYNC, it
// syncs no other page.
func (f *memoryFile) WriteAt(parts [][]byte, offset int64) error {
	if err := f.writePages(parts, offset); err != nil {
		return err
	}
	end := offset + int64(countBytes(parts))
	return f.owner.run(OperationSync, f.name, func() error {
		f.syncPages(offset/Alignment, end/Alignment)
		f.synced.size = max(f.synced.size, end)
		return nil
	})
}

func (f *memoryFile) SetBlockingWrites(bool) {}

func (f *memoryFile) syncPages(firstIndex, endIndex int64) {
	f.dirtyPages = slices.DeleteFunc(f.dirtyPages, func(index int64) bool {
		isInRange := index >= firstIndex && index < endIndex
		if isInRange {
			f.synced.pages[index] = f.current.pages[index]
		}
		return isInRange
	})
}

func (f *memoryFile) writePages(parts [][]byte, offset int64) error {
	return f.owner.run(OperationWrite, f.name, func() error {
		for _, part := range parts {
			if offset%Alignment != 0 || len(part)%Alignment != 0 {
				return syscall.EINVAL
			}
			if err := f.resize(max(f.current.size, offset+int64(len(part)))); err != nil {
				return err
			}
			for data := range slices.Chunk(part, Alignment) {
				stored := page(data)
				f.current.pages[offset/Alignment] = &stored
				f.dirtyPages = append(f.dirtyPages, offset/Alignment)
				offset += Alignment
			}
		}
		return nil
	})
}

func (f *memoryFile) Allocate(offset, length int64) error {
	return f.owner.run(OperationWrite, f.name, func() error { return f.resize(max(f.current.size, offset+length)) })
}

func (f *memoryFile) Truncate(size int64) error {
	return f.owner.run(OperationWrite, f.name, func() error { return f.resize(size) })
}

func (f *memoryFile) Sync() error {
	return f.owner.run(OperationSync, f.name, func() error {
		f.syncPages(0, math.MaxInt64)
		f.synced.size = f.current.size
		return nil
	})
}

func (f *memoryFile) Size() (size int64, err error) {
	err = f.owner.run(OperationMetadata, f.name, func() error {
		size = f.current.size
		return nil
	})
	return size, err
}

func (f *memoryFile) Stat() (status FileStatus, err error) {
	err = f.owner.run(OperationMetadata, f.name, func() error {
		if f.owner.find(f.name) != f.inode {
			return fs.ErrNotExist
		}
		status = FileStatus{Size: f.current.size, ModificationTime: f.modificationCount}
		return nil
	})
	return status, err
}

func (f *memoryFile) Close() error { return nil }
