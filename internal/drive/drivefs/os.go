package drivefs

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tristore/tristore/internal/buffer"
)

// maxWriteParts is IOV_MAX.
const maxWriteParts = 1024

// OS is a directory of the operating system's filesystem. Except in ModeReadCached it bypasses the page
// cache, if the filesystem supports that. It uses raw descriptors, because os.OpenFile adds system
// calls to every read.
type OS string

// Path implements FS.
func (o OS) Path() string { return string(o) }

func (o OS) resolve(name string) string { return filepath.Join(string(o), name) }

// Open implements FS.
func (o OS) Open(name string, mode Mode) (File, error) { return o.open(name, mode, directFlag) }

// open takes directFlag as a parameter, so that tests reach the path of a filesystem without O_DIRECT.
func (o OS) open(name string, mode Mode, directFlag int) (File, error) {
	flags := unix.O_CLOEXEC | [...]int{
		ModeReadCached: unix.O_RDONLY,
		ModeRead:       unix.O_RDONLY | directFlag,
		ModeWrite:      unix.O_WRONLY | unix.O_DSYNC | directFlag,
		ModeCreate:     unix.O_WRONLY | unix.O_DSYNC | unix.O_CREAT | directFlag,
	}[mode]
	file := &osFile{path: o.resolve(name), isCached: mode == ModeReadCached}
	err := file.call("open", func() (err error) {
		file.descriptor, err = unix.Open(file.path, flags, 0o600)
		if errors.Is(err, unix.EINVAL) {
			flags, directFlag = flags&^directFlag, 0
			file.descriptor, err = unix.Open(file.path, flags, 0o600)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if mode == ModeReadCached {
		disableReadahead(file.descriptor)
	}
	if mode == ModeRead && directFlag == 0 {
		// After a failed sync, such as with ENOSPC, the cache can hold clean pages that the medium lacks.
		if err := file.call("evict", func() error { return evictCachedPages(file.descriptor) }); err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
	return file, nil
}

// MakeDirectory implements FS.
func (o OS) MakeDirectory(name string) error {
	if err := os.Mkdir(o.resolve(name), 0o700); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// Remove implements FS.
func (o OS) Remove(name string) error { return os.Remove(o.resolve(name)) }

// List implements FS.
func (o OS) List(directory string) ([]Entry, error) {
	children, err := os.ReadDir(o.resolve(directory))
	if err != nil {
		return nil, err
	}
	entries := make([]Entry, 0, len(children))
	for _, child := range children {
		info, err := child.Info()
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err != nil {
			return nil, err
		}
		entries = append(entries, Entry{Name: child.Name(), Size: info.Size()})
	}
	return entries, nil
}

// ListNames implements FS.
func (o OS) ListNames(directory string) (names []string, err error) {
	children, err := os.ReadDir(o.resolve(directory))
	for _, child := range children {
		names = append(names, child.Name())
	}
	return names, err
}

// ReadSize implements FS.
func (o OS) ReadSize(name string) (int64, error) {
	info, err := os.Lstat(o.resolve(name))
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// ReadBirthTime implements FS.
func (o OS) ReadBirthTime(name string) int64 {
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, o.resolve(name), 0, unix.STATX_BTIME, &status) != nil || status.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return status.Btime.Sec*1e9 + int64(status.Btime.Nsec)
}

// SyncDirectory implements FS.
func (o OS) SyncDirectory(directory string) error {
	file, err := os.Open(o.resolve(directory))
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// Stat implements FS.
func (o OS) Stat(directory string) (Volume, error) {
	path := o.resolve(directory)
	var volume unix.Statfs_t
	var self unix.Stat_t
	if err := cmp.Or(unix.Statfs(path, &volume), unix.Stat(path, &self)); err != nil {
		return Volume{}, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	blockSize := getBlockSize(&volume)
	return Volume{
		CapacityBytes:       int64(volume.Blocks * blockSize),
		AvailableBytes:      int64(volume.Bavail * blockSize),
		InodeCount:          volume.Files,
		AvailableInodeCount: volume.Ffree,
		DeviceID:            self.Dev,
		Inode:               self.Ino,
	}, nil
}

type osFile struct {
	path              string
	descriptor        int
	isCached          bool
	hasBlockingWrites bool
	// deviceID and inode are set by the first Stat. No other file can get them while descriptor is open.
	deviceID, inode uint64
}

// call repeats an interrupted system call, and annotates its error.
func (f *osFile) call(operation string, systemCall func() error) error {
	err := systemCall()
	for errors.Is(err, unix.EINTR) {
		err = systemCall()
	}
	if err != nil {
		return &fs.PathError{Op: operation, Path: f.path, Err: err}
	}
	return nil
}

func (f *osFile) ReadAt(data []byte, offset int64) (int, error) {
	total := 0
	// A count that is not aligned marks the end of the file, and O_DIRECT would reject the next offset.
	for total < len(data) && total%Alignment == 0 {
		var count int
		if err := f.call("read", func() (err error) {
			count, err = f.readOnce(data[total:], offset+int64(total))
			return err
		}); err != nil || count == 0 {
			return total, err
		}
		total += count
	}
	return total, nil
}

func (f *osFile) readOnce(data []byte, offset int64) (int, error) {
	// io_submit performs a cached read synchronously too, and its completion event would wake another thread.
	if f.isCached {
		return unix.Pread(f.descriptor, data, offset)
	}
	return transferVector(aioReadVector, f.descriptor, [][]byte{data}, offset)
}

func (f *osFile) WriteAt(parts [][]byte, offset int64) error {
	if slices.ContainsFunc(parts, isMisaligned) {
		joined := bytes.Join(parts, nil)
		aligned := buffer.Get(len(joined))
		defer aligned.Release()
		copy(aligned.Bytes, joined)
		parts = [][]byte{aligned.Bytes}
	}
	for len(parts) > 0 {
		var count int
		if err := f.call("write", func() (err error) {
			if count, err = f.writeOnce(parts[:min(len(parts), maxWriteParts)], offset); err == nil && count == 0 {
				return io.ErrShortWrite
			}
			return err
		}); err != nil {
			return err
		}
		offset += int64(count)
		for len(parts) > 0 && count >= len(parts[0]) {
			count, parts = count-len(parts[0]), parts[1:]
		}
		if count > 0 {
			parts = append([][]byte{parts[0][count:]}, parts[1:]...)
		}
	}
	return nil
}

func (f *osFile) writeOnce(parts [][]byte, offset int64) (int, error) {
	if f.hasBlockingWrites {
		return unix.Pwritev(f.descriptor, parts, offset)
	}
	return transferVector(aioWriteVector, f.descriptor, parts, offset)
}

func (f *osFile) SetBlockingWrites(isBlocking bool) { f.hasBlockingWrites = isBlocking }

func isMisaligned(data []byte) bool {
	return uintptr(unsafe.Pointer(unsafe.SliceData(data)))%Alignment != 0
}

func (f *osFile) Allocate(offset, length int64) error {
	return f.call("allocate", func() error {
		if err := allocate(f.descriptor, offset, length); !errors.Is(err, errors.ErrUnsupported) {
			return err
		}
		return unix.Ftruncate(f.descriptor, offset+length)
	})
}

func (f *osFile) Truncate(size int64) error {
	return f.call("truncate", func() error { return unix.Ftruncate(f.descriptor, size) })
}

func (f *osFile) Sync() error {
	return f.call("sync", func() error { return syncData(f.descriptor) })
}

func (f *osFile) Size() (int64, error) {
	var status unix.Stat_t
	err := f.call("stat", func() error { return unix.Fstat(f.descriptor, &status) })
	return status.Size, err
}

func (f *osFile) Stat() (FileStatus, error) {
	var status unix.Stat_t
	err := f.call("stat", func() error {
		if f.inode == 0 {
			if err := unix.Fstat(f.descriptor, &status); err != nil {
				return err
			}
			f.deviceID, f.inode = status.Dev, status.Ino
		}
		err := unix.Stat(f.path, &status)
		if err == nil && (status.Dev != f.deviceID || status.Ino != f.inode) {
			return fs.ErrNotExist
		}
		return err
	})
	return FileStatus{Size: status.Size, ModificationTime: status.Mtim.Nano()}, err
}

func (f *osFile) Close() error { return unix.Close(f.descriptor) }
