package drive_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/drive/drivetest"
)

func waitForChecks() { time.Sleep(5 * drive.CheckInterval) }

func (f *fixture) restartOn(memory *drivefs.Memory) {
	f.node.Stop()
	f.node.Start(memory)
	waitForChecks()
}

// restartWith replaces the node's service by one with another configuration.
func (f *fixture) restartWith(config drive.Config) {
	f.node.Service.Close()
	config.Transport = f.node.Transport
	if config.Source == nil {
		config.Source = f.Source
	}
	f.node.Service = drive.NewService(config)
}

func TestEmptiedDriveNeverRespondsForItsPredecessor(t *testing.T) {
	for name, request := range map[string]func(*fixture) error{
		"read":   func(f *fixture) error { return f.readBlocks(f.shard, 0, 1) },
		"create": func(f *fixture) error { return <-f.startAppend(f.selectExtent(1, 2), 1, 0, 1) },
		"fence":  func(f *fixture) error { _, err := f.Client.FenceExtent(f.Context(), f.shard, 1); return err },
		"list":   func(f *fixture) error { _, err := f.Client.ListShardFiles(f.Context(), f.shard.Address, 1); return err },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 1, func(f *fixture) {
				f.requireError(f.appendBlocks(0, 1), nil)
				f.node.Memory.Empty()
				f.requireError(request(f), drive.ErrUnavailable)
				waitForChecks()
				f.requireFailure("")
				f.requireError(request(f), drive.ErrUnavailable)
				f.shard.Address = f.node.Address()
				f.requireError(f.appendBlocks(0, 1), nil)
			})
		})
	}
}

func TestMissingDirectoryIsFailedDrive(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		f.requireError(f.appendBlocks(0, 1), nil)
		f.node.Memory.RemoveAll()
		waitForChecks()
		f.requireFailure("does not exist")
		f.requireError(f.appendBlocks(1, 1), drive.ErrUnavailable)
		f.restartOn(f.node.Memory)
		f.requireFailure("does not exist")
	})
}

func TestUnmountedDriveIsNotFormatted(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		f.node.Memory.SetMountPoint(true)
		f.restartOn(f.node.Memory)
		report := f.node.Service.Reports()[0]
		f.node.Memory.SetMountPoint(false)
		f.node.Memory.Empty()
		waitForChecks()
		f.requireFailure("not mounted")

		f.Source.Update(&clusterpb.MapUpdate{Drives: []*clusterpb.Drive{{Id: report.Id, NodeId: f.node.ID, Path: report.Path, MountPoint: report.MountPoint}}})
		f.restartOn(f.node.Memory)
		f.requireFailure("not mounted")
		f.node.Memory.SetMountPoint(true)
		waitForChecks()
		f.requireFailure("")
	})
}

func TestForeignDirectoriesAreRefusedAndUnchanged(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		f.requireError(f.appendBlocks(0, 1), nil)
		damaged, unrelated := f.node.Memory.Clone(), drivefs.NewMemory("home", 1)
		f.requireError(errors.Join(damaged.FlipBit("superblock.0", 20), damaged.FlipBit("superblock.1", 20), unrelated.MakeDirectory("photos")), nil)
		for expected, memory := range map[string]*drivefs.Memory{
			`drive of node "node2"`: f.AddNode(f).Memory.Clone(),
			"drive of cluster":      drivetest.NewCluster(f, 2, 1, 1).Nodes[0].Memory.Clone(),
			`contains "photos"`:     unrelated,
			`contains "shards"`:     damaged,
		} {
			memory.InjectErrors(func(operation drivefs.Operation, name string) error {
				if operation == drivefs.OperationWrite {
					f.Errorf("%s was written", name)
				}
				return nil
			})
			f.restartOn(memory)
			f.requireFailure(expected)
		}
	})
}

func TestCopyOfDriveIsRefusedAndOtherDrivesKeepWorking(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		failed := drivefs.NewMemory("failed", 1)
		failed.Fail()
		f.restartWith(drive.Config{Directories: []drivefs.FS{f.node.Memory, f.node.Memory.Clone(), failed}})
		reports := f.node.Service.Reports()
		if (reports[0].Failure == "") == (reports[1].Failure == "") || reports[2].Failure == "" {
			f.Fatalf("reports %v, expected one working copy and a failed drive", reports)
		}
		f.requireError(f.appendBlocks(0, 1), nil)
	})
}

func TestNothingIsFormattedBeforeFirstMap(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		source, memory := drivetest.NewSource(), drivefs.NewMemory("new", 1)
		f.restartWith(drive.Config{Source: source, Directories: []drivefs.FS{memory}})
		waitForChecks()
		if len(memory.ListFiles()) != 0 || len(f.node.Service.Reports()) != 0 {
			f.Fatalf("files %v and reports %v, expected none", memory.ListFiles(), f.node.Service.Reports())
		}
		source.Update(&clusterpb.MapUpdate{Header: f.Source.Map().Header})
		synctest.Wait()
		f.requireFailure("")
	})
}

func TestHungDriveIsReportedSlowAndThenFailed(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		f.node.Throttled.SetSpeed(drivefs.Speed{SeekTime: 5 * time.Minute})
		f.startAppend(f.shard, 1, 0, 1)
		waitForChecks()
		if report := f.node.Service.Reports()[0]; !report.Slow || report.Failure != "" {
			f.Fatalf("report %v, expected a slow drive", report)
		}
		time.Sleep(2 * time.Minute)
		f.requireFailure("no I/O has completed")
	})
}

func TestDriveThatHangsAtStartupIsReportedAndLaterOpened(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		f.node.Throttled.SetSpeed(drivefs.Speed{SeekTime: 5 * time.Minute})
		f.restartWith(drive.Config{Directories: []drivefs.FS{f.node.Throttled}})
		time.Sleep(time.Minute)
		f.requireFailure("has not answered")
		f.node.Throttled.SetSpeed(drivefs.Speed{})
		time.Sleep(5 * time.Minute)
		f.requireFailure("")
	})
}

func TestRealDirectoryWithFewDescriptors(t *testing.T) {
	path := t.TempDir()
	runWithFixture(t, 1, func(f *fixture) {
		config := drive.Config{Directories: []drivefs.FS{drivefs.OS(path)}, MaxOpenFiles: 2, ReserveBytes: 1}
		f.restartWith(config)
		f.shard.Address = f.node.Address()
		before, _ := os.ReadDir("/dev/fd")
		for index := range uint32(16) {
			f.requireError(<-f.startAppend(f.selectExtent(1, uint64(index%8)), 1, index/8*3, 3), nil)
		}
		synctest.Wait()
		if after, _ := os.ReadDir("/dev/fd"); len(after) > len(before)+2 {
			f.Errorf("%d descriptors were opened, expected at most 2", len(after)-len(before))
		}
		f.requireError(f.Client.FenceGroup(f.Context(), f.shard.Address, 1, 2), nil)
		f.restartWith(config)
		f.requireError(f.readBlocks(f.shard, 0, 6), nil)
		f.requireError(f.readBlocks(f.shard, 5, 2), drive.ErrAbsent)
		f.requireError(f.appendBlocks(6, 1), drive.ErrFenced)

		f.requireError(os.Rename(filepath.Join(path, "shards"), filepath.Join(path, "moved")), nil)
		f.requireError(f.readBlocks(f.shard, 0, 1), drive.ErrUnavailable)
		f.requireError(os.Rename(filepath.Join(path, "moved"), filepath.Join(path, "shards")), nil)
		waitForChecks()
		f.requireError(f.readBlocks(f.shard, 0, 6), nil)
	})
}
