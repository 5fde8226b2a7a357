// Package drivefs is the filesystem interface of one drive directory, with an operating system
// implementation, an in-memory one for fault tests, and a wrapper that slows or fills a drive.
//
// Names are slash-separated and relative to the drive directory, which is ".". Errors wrap
// fs.ErrNotExist and syscall.ENOSPC where those apply. Offsets and lengths of reads and writes are
// multiples of Alignment.
package drivefs

import "github.com/tristore/tristore/internal/buffer"

// Alignment is the granularity of reads and writes.
const Alignment = buffer.Alignment

// Mode selects how a file is opened.
type Mode int

const (
	// ModeReadCached reads through the page cache.
	ModeReadCached Mode = iota
	// ModeRead reads from the medium, into memory that is aligned like a buffer.Buffer.
	ModeRead
	// ModeWrite writes to an existing file.
	ModeWrite
	// ModeCreate is ModeWrite, and creates the file if it does not exist.
	ModeCreate
)

// FS is one drive directory. It is safe for concurrent use.
type FS interface {
	// Path names the directory for operators.
	Path() string
	Open(name string, mode Mode) (File, error)
	// MakeDirectory succeeds if the directory exists. It does not create parents.
	MakeDirectory(name string) error
	Remove(name string) error
	// List returns the entries of a directory, ordered by name.
	List(directory string) ([]Entry, error)
	// ListNames is List without the sizes, for which a disk must read every inode.
	ListNames(directory string) ([]string, error)
	// ReadSize returns the size of a file.
	ReadSize(name string) (int64, error)
	// ReadBirthTime returns the creation time of a file's inode in Unix nanoseconds, or 0 if that is unknown. A copy of
	// the file has another one, and a snapshot of the filesystem has the same.
	ReadBirthTime(name string) int64
	// SyncDirectory makes the creations and removals in a directory durable.
	SyncDirectory(directory string) error
	// Stat describes the filesystem that holds a directory.
	Stat(directory string) (Volume, error)
	// IsMountPoint reports whether the drive directory exists and is on another device than its parent. In a
	// container, that is its parent on the host.
	IsMountPoint() bool
}

// File is an open file, used by one goroutine at a time.
type File interface {
	// ReadAt fills data, and returns a smaller count without an error at the end of the file.
	ReadAt(data []byte, offset int64) (int, error)
	// WriteAt writes the concatenation of parts and makes those bytes durable. After an error their state
	// is undefined. A write that extends the file needs a Sync too, because ext4 before Linux 6.7 does not
	// sync the new size after a direct write.
	WriteAt(parts [][]byte, offset int64) error
	// SetBlockingWrites selects whether WriteAt waits in its system call. That costs more processor time than
	// asynchronous I/O, which is the default, and saves the hand-off of the sync to a kernel thread.
	SetBlockingWrites(isBlocking bool)
	// Allocate extends the file with zeros from offset, its size, by length bytes and reserves their space.
	Allocate(offset, length int64) error
	Truncate(size int64) error
	// Sync makes the file's size and all its contents durable, including those of an interrupted WriteAt,
	// but not its directory entry.
	Sync() error
	Size() (int64, error)
	// Stat describes the file at the path with which it was opened. It fails with fs.ErrNotExist if that path
	// now names no file or another one. Writes and syncs succeed in both cases.
	Stat() (FileStatus, error)
	Close() error
}

// FileStatus describes a file.
type FileStatus struct {
	Size int64
	// ModificationTime has no defined unit. Only its changes are meaningful.
	ModificationTime int64
}

func countBytes(parts [][]byte) (byteCount int) {
	for _, part := range parts {
		byteCount += len(part)
	}
	return byteCount
}

// Entry is a directory entry.
type Entry struct {
	Name string
	Size int64
}

// Volume describes a filesystem.
type Volume struct {
	CapacityBytes, AvailableBytes int64
	// InodeCount is zero if the filesystem does not limit the number of files.
	InodeCount, AvailableInodeCount uint64
	// DeviceID and Inode identify the directory on its machine. They are zero for one in memory.
	DeviceID, Inode uint64
}

// ComputeInodeReserve returns the number of inodes that client writes must leave available.
func (v Volume) ComputeInodeReserve() uint64 {
	const reserveDivisor, maxReserve = 8, 4096
	return min(v.InodeCount/reserveDivisor, maxReserve)
}

// LacksInodes reports whether a new file would leave fewer than reserve inodes available.
func (v Volume) LacksInodes(reserve uint64) bool {
	return v.InodeCount > 0 && v.AvailableInodeCount <= reserve
}
