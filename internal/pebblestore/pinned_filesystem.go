package pebblestore

import (
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var errDirectoryReplaced = errors.New("another directory was mounted over, or moved to, the path of the open store")

// fileID identifies a file of the operating system. It is zero for a file in memory.
type fileID struct{ device, inode uint64 }

func getFileID(info vfs.FileInfo) fileID {
	if status, isOSFile := info.Sys().(*syscall.Stat_t); isOSFile {
		return fileID{device: status.Dev, inode: status.Ino}
	}
	return fileID{}
}

// pinnedFS fails the store when its path leads to another directory than the one that was opened.
// Pebble addresses files by path and numbers them alike in every store, so it would otherwise read,
// overwrite and delete the tables of the other directory.
//
// The directory is recognized by the inode of its lock file. Pebble keeps that file open, so the inode
// number is not reused, and a copy of the store has another one.
type pinnedFS struct {
	vfs.FS
	failure  *failureLatch
	lockPath string
	// lockID is nil until pinDirectory.
	lockID atomic.Pointer[fileID]
}

func (fs *pinnedFS) readLockID() (fileID, error) {
	info, err := fs.Stat(fs.lockPath)
	if err != nil {
		return fileID{}, fmt.Errorf("store directory is gone: %w", err)
	}
	return getFileID(info), nil
}

// pinDirectory is called once Pebble holds its lock.
func (fs *pinnedFS) pinDirectory() {
	lockID, err := fs.readLockID()
	if err != nil {
		fs.failure.set(err)
	}
	fs.lockID.Store(&lockID)
}

// checkDirectory fails the store and returns the cause, unless the pinned directory is at its path.
func (fs *pinnedFS) checkDirectory() error {
	expected := fs.lockID.Load()
	if expected == nil {
		return nil
	}
	actual, err := fs.readLockID()
	if err == nil && actual != *expected {
		err = errDirectoryReplaced
	}
	if err != nil {
		fs.failure.set(err)
	}
	return err
}

func (fs *pinnedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if err := fs.checkDirectory(); err != nil {
		return nil, err
	}
	return fs.FS.Open(name, options...)
}

func (fs *pinnedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := fs.checkDirectory(); err != nil {
		return nil, err
	}
	return fs.FS.Create(name, category)
}

func (fs *pinnedFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := fs.checkDirectory(); err != nil {
		return nil, err
	}
	return fs.FS.ReuseForWrite(oldName, newName, category)
}

func (fs *pinnedFS) Rename(oldName, newName string) error {
	if err := fs.checkDirectory(); err != nil {
		return err
	}
	return fs.FS.Rename(oldName, newName)
}

func (fs *pinnedFS) Remove(name string) error {
	if err := fs.checkDirectory(); err != nil {
		return err
	}
	return fs.FS.Remove(name)
}

func (fs *pinnedFS) Unwrap() vfs.FS { return fs.FS }
