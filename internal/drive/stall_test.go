package drive_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivefs"
)

// blockingFS blocks the creation of directories until unblocked is closed.
type blockingFS struct {
	drivefs.FS
	unblocked chan struct{}
}

func (f blockingFS) MakeDirectory(name string) error {
	<-f.unblocked
	return f.FS.MakeDirectory(name)
}

func TestHungWriteFailsDriveWhoseReadsComplete(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		f.requireError(f.appendBlocks(0, 1), nil)
		blocking := blockingFS{f.node.Memory, make(chan struct{})}
		defer close(blocking.unblocked)
		f.restartWith(drive.Config{Directories: []drivefs.FS{blocking}})
		f.startAppend(f.selectExtent(2, 1), 1, 0, 1)
		for range 118 {
			time.Sleep(time.Second)
			f.requireError(f.readBlocks(f.shard, 0, 1), nil)
		}
		if report := f.node.Service.Reports()[0]; !report.Slow {
			f.Errorf("report %v, expected a slow drive", report)
		}
		time.Sleep(10 * time.Second)
		f.requireFailure("a write has not completed")
	})
}

func TestStalledDriveIsOpenedAgainUnlessItsWriteFails(t *testing.T) {
	for syncErr, expected := range map[error]error{nil: nil, syscall.EIO: drive.ErrUnavailable} {
		runWithFixture(t, 1, func(f *fixture) {
			f.node.Throttled.SetSpeed(drivefs.Speed{SeekTime: time.Hour})
			f.countSyncs(syncErr)
			f.startAppend(f.shard, 1, 0, 1)
			time.Sleep(130 * time.Second)
			f.requireFailure("no I/O has completed")
			f.node.Throttled.SetSpeed(drivefs.Speed{})
			time.Sleep(10 * time.Second)
			f.requireError(f.readBlocks(f.shard, 0, 1), expected)
		})
	}
}
