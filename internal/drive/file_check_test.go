package drive_test

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivefs"
)

func TestAppendIsRefusedIfItsFileIsDeletedDuringTheSync(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		f.requireError(f.appendBlocks(0, 1), nil)
		f.node.Throttled.SetSpeed(drivefs.Speed{SeekTime: time.Second})
		result := f.startAppend(f.shard, 1, 1, 1)
		time.Sleep(time.Second / 2)
		f.requireError(f.node.Memory.Remove(drive.ShardFilePath(f.shard.ExtentID, 0)), nil)
		f.requireError(<-result, drive.ErrAbsent)
		f.requireFailure("")
	})
}

func TestAppendToOpenFileIsRefusedAfterItsDirectoryIsReplaced(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		f.requireError(f.appendBlocks(0, 2), nil)
		f.node.Memory.Empty()
		f.requireError(f.appendBlocks(2, 1), drive.ErrUnavailable)
	})
}

func TestRepeatedFenceRewritesRolledBackSuperblock(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		first, firstErr := f.node.Memory.Open("superblock.0", drivefs.ModeWrite)
		second, secondErr := f.node.Memory.Open("superblock.1", drivefs.ModeWrite)
		old := [][]byte{make([]byte, drive.BlockSize)}
		_, err := first.ReadAt(old[0], 0)
		f.requireError(errors.Join(firstErr, secondErr, err, f.Client.FenceGroup(f.Context(), f.shard.Address, 1, 2)), nil)
		f.requireError(errors.Join(first.WriteAt(old, 0), second.WriteAt(old, 0), f.Client.FenceGroup(f.Context(), f.shard.Address, 1, 2)), nil)
		f.node.PowerCycle()
		time.Sleep(10 * time.Second)
		f.requireError(f.appendBlocks(0, 1), drive.ErrFenced)
	})
}

func TestDirectoryThatWasAbsentDuringAWriteIsOpenedAgain(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		mounted := &mountPoint{Memory: f.node.Memory}
		f.restartWith(drive.Config{Directories: []drivefs.FS{mounted}})
		setFilesystem := func(memory *drivefs.Memory) {
			synctest.Wait()
			mounted.Memory = memory
			f.node.Service.Reports() // Its mutex orders the assignment before the next check.
		}
		absent := drivefs.NewMemory("absent", 1)
		absent.RemoveAll()
		setFilesystem(absent)
		f.requireError(f.appendBlocks(0, 1), drive.ErrUnavailable)
		setFilesystem(f.node.Memory)
		time.Sleep(2 * drive.CheckInterval)
		f.requireError(f.appendBlocks(0, 1), nil)
	})
}

func TestStatOfOperatingSystemFileFollowsItsPath(t *testing.T) {
	for name, changeFile := range map[string]func(path string) error{
		"deleted": os.Remove,
		"renamed over": func(path string) error {
			return errors.Join(os.WriteFile(path+"2", nil, 0o600), os.Rename(path+"2", path))
		},
		"directory renamed": func(path string) error { return os.Rename(filepath.Dir(path), filepath.Dir(path)+".old") },
	} {
		directory := t.TempDir()
		file, err := drivefs.OS(directory).Open("file", drivefs.ModeCreate)
		if err != nil {
			t.Fatal(err)
		}
		_, err = file.Stat()
		err = errors.Join(err, changeFile(filepath.Join(directory, "file")))
		if _, statErr := file.Stat(); errors.Join(err, file.Close()) != nil || !errors.Is(statErr, os.ErrNotExist) {
			t.Errorf("%s: errors %v and %v, expected nil and ErrNotExist", name, err, statErr)
		}
	}
}

func TestDriveFailsOnlyIfARepairedBlockStaysUnreadable(t *testing.T) {
	for staysUnreadable, expected := range map[bool]error{false: nil, true: drive.ErrUnavailable} {
		runWithFixture(t, 1, func(f *fixture) {
			f.requireError(f.appendBlocks(0, 1), nil)
			isUnreadable := true
			f.node.Memory.InjectErrors(func(operation drivefs.Operation, name string) error {
				isUnreadable = isUnreadable && (operation != drivefs.OperationWrite || staysUnreadable)
				if operation == drivefs.OperationRead && name == drive.ShardFilePath(f.shard.ExtentID, 0) && isUnreadable {
					return syscall.EIO
				}
				return nil
			})
			f.requireError(f.readBlocks(f.shard, 0, 1), drive.ErrCorrupt)
			f.requireError(f.repairBlocks(0, 1), expected)
		})
	}
}
