package pebblestore

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/timing"
)

const descriptorRetryDelay = 20 * time.Millisecond

// IsDescriptorShortage reports whether err means that the process or the system has no free file descriptor.
func IsDescriptorShortage(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

// descriptorFS repeats an operation that lacks a file descriptor. That says nothing about the drive, and the layers
// above fail the store at any error. It waits only while MonitorDrive runs, so that neither Open nor Close blocks.
type descriptorFS struct {
	vfs.FS
	logger *slog.Logger
	// lifetime is the context of MonitorDrive, or nil before that call.
	lifetime     atomic.Pointer[context.Context]
	waitingCount atomic.Int32
}

// IsWaitingForDescriptor reports whether a shortage of file descriptors delays an operation of the store.
func (s *Store) IsWaitingForDescriptor() bool { return s.descriptors.waitingCount.Load() > 0 }

func retryOnShortage[Result any](fs *descriptorFS, operation func() (Result, error)) (Result, error) {
	result, err := operation()
	lifetime := fs.lifetime.Load()
	if !IsDescriptorShortage(err) || lifetime == nil {
		return result, err
	}
	if fs.waitingCount.Add(1) == 1 {
		fs.logger.Warn("the store waits for a free file descriptor; raise the limit of the process", "error", err)
	}
	defer fs.waitingCount.Add(-1)
	for IsDescriptorShortage(err) && timing.Sleep(*lifetime, descriptorRetryDelay) {
		result, err = operation()
	}
	return result, err
}

func (fs *descriptorFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return retryOnShortage(fs, func() (vfs.File, error) { return fs.FS.Open(name, options...) })
}

func (fs *descriptorFS) OpenDir(name string) (vfs.File, error) {
	return retryOnShortage(fs, func() (vfs.File, error) { return fs.FS.OpenDir(name) })
}

func (fs *descriptorFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return retryOnShortage(fs, func() (vfs.File, error) { return fs.FS.Create(name, category) })
}

// ReuseForWrite renames the file before it opens it, so a repetition can return os.ErrNotExist. trackingFS then creates it.
func (fs *descriptorFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return retryOnShortage(fs, func() (vfs.File, error) { return fs.FS.ReuseForWrite(oldName, newName, category) })
}

func (fs *descriptorFS) List(directory string) ([]string, error) {
	return retryOnShortage(fs, func() ([]string, error) { return fs.FS.List(directory) })
}

func (fs *descriptorFS) Unwrap() vfs.FS { return fs.FS }
