package drive_test

import (
	"io/fs"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivefs"
)

// remountableFS is a filesystem that a test remounts read-only.
type remountableFS struct {
	drivefs.FS
	isReadOnly atomic.Bool
}

func (r *remountableFS) Open(name string, mode drivefs.Mode) (drivefs.File, error) {
	if r.isReadOnly.Load() && (mode == drivefs.ModeWrite || mode == drivefs.ModeCreate) {
		return nil, &fs.PathError{Op: "open", Path: name, Err: syscall.EROFS}
	}
	return r.FS.Open(name, mode)
}

func TestIdleDriveIsFailedWhileItIsReadOnly(t *testing.T) {
	for name, detectFailure := range map[string]func(*fixture){
		"periodic check": func(*fixture) { waitForChecks() },
		"append":         func(f *fixture) { f.requireError(f.appendBlocks(0, 1), drive.ErrUnavailable) },
		"fence": func(f *fixture) {
			f.requireError(f.Client.FenceGroup(f.Context(), f.shard.Address, 1, 1), drive.ErrUnavailable)
		},
		"probe": func(f *fixture) {
			if workingIDs := f.node.Service.ProbeDrives(f.Context()); len(workingIDs) > 0 {
				f.Errorf("drives %x passed the probe, expected none", workingIDs)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 1, func(f *fixture) {
				filesystem := &remountableFS{FS: f.node.Memory}
				f.restartWith(drive.Config{Directories: []drivefs.FS{filesystem}})
				filesystem.isReadOnly.Store(true)
				detectFailure(f)
				f.requireFailure("read-only")

				filesystem.isReadOnly.Store(false)
				waitForChecks()
				f.requireFailure("")
				f.requireError(f.appendBlocks(0, 1), nil)
			})
		})
	}
}

func TestWitnessWriteErrorFailsDriveLikeShardWriteError(t *testing.T) {
	for injected, expectedFailure := range map[syscall.Errno]string{syscall.EIO: "input/output error", syscall.ENOSPC: "", syscall.EMFILE: ""} {
		runWithFixture(t, 1, func(f *fixture) {
			f.node.Memory.InjectErrors(func(operation drivefs.Operation, _ string) error {
				if operation == drivefs.OperationWrite {
					return injected
				}
				return nil
			})
			var witness drive.StoreWitness
			witness.SetService(f.node.Service)
			witness.WriteRecord(1, []byte("record"))
			waitForChecks()
			f.requireFailure(expectedFailure)
		})
	}
}
