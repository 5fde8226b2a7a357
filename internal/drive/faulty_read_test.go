package drive_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivefs"
)

// readHookFS calls afterRead with the result of each read of a shard file.
type readHookFS struct {
	drivefs.FS
	afterRead func(data []byte)
}

type readHookFile struct {
	drivefs.File
	afterRead func(data []byte)
}

func (r readHookFS) Open(name string, mode drivefs.Mode) (drivefs.File, error) {
	file, err := r.FS.Open(name, mode)
	if err != nil || !strings.HasPrefix(name, "shards/") {
		return file, err
	}
	return readHookFile{file, r.afterRead}, nil
}

func (r readHookFile) ReadAt(data []byte, offset int64) (int, error) {
	defer r.afterRead(data)
	return r.File.ReadAt(data, offset)
}

func TestDriveFailsIfARepairedBlockStaysCorrupt(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		f.restartWith(drive.Config{Directories: []drivefs.FS{readHookFS{f.node.Memory, func(data []byte) { data[100] ^= 1 }}}})
		f.requireError(f.appendBlocks(0, 1), nil)
		f.requireError(f.readBlocks(f.shard, 0, 1), drive.ErrCorrupt)
		f.requireError(f.repairBlocks(0, 1), drive.ErrUnavailable)
	})
}

func TestDriveFailsIfARepairedBlockStaysZero(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		f.restartWith(drive.Config{Directories: []drivefs.FS{readHookFS{f.node.Memory, func(data []byte) { clear(data) }}}})
		f.requireError(f.appendBlocks(0, 1), nil)
		f.requireError(f.readBlocks(f.shard, 0, 1), drive.ErrAbsent)
		f.requireError(f.repairBlocks(0, 1), drive.ErrUnavailable)
	})
}

func TestHungReadFailsDriveWhoseWritesComplete(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		resumed := make(chan struct{})
		defer close(resumed)
		f.restartWith(drive.Config{Directories: []drivefs.FS{readHookFS{f.node.Memory, func([]byte) { <-resumed }}}})
		f.requireError(f.appendBlocks(0, 1), nil)
		go func() { _, _ = f.Client.Verify(f.Context(), drive.ClassScrub, f.shard, 0, 1) }()
		for block := range uint32(118) {
			time.Sleep(time.Second)
			f.requireError(f.appendBlocks(block+1, 1), nil)
		}
		time.Sleep(10 * time.Second)
		f.requireFailure("a read has not completed")
	})
}

func TestOverlappingSlowReadsAreNoStall(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		f.restartWith(drive.Config{Directories: []drivefs.FS{readHookFS{f.node.Memory, func([]byte) { time.Sleep(5 * time.Second) }}}})
		f.requireError(f.appendBlocks(0, 1), nil)
		for range 200 {
			go func() { _, _ = f.Client.Verify(f.Context(), drive.ClassClient, f.shard, 0, 1) }()
			time.Sleep(time.Second)
			f.requireFailure("")
		}
		waitForChecks()
	})
}
