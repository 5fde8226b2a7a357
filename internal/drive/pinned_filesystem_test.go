package drive_test

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/drive/drivetest"
)

// mountPoint is a path whose filesystem a test replaces while the service is idle.
type mountPoint struct {
	*drivefs.Memory
	deviceID uint64
}

func (m *mountPoint) Stat(directory string) (drivefs.Volume, error) {
	volume, err := m.Memory.Stat(directory)
	volume.DeviceID = m.deviceID
	return volume, err
}

func TestDriveMountedOverRunningOneIsNotModified(t *testing.T) {
	for name, request := range map[string]func(*fixture) error{
		"create":      func(f *fixture) error { return <-f.startAppend(f.selectExtent(1, 2), 1, 0, 1) },
		"fence":       func(f *fixture) error { _, err := f.Client.FenceExtent(f.Context(), f.shard, 1); return err },
		"group fence": func(f *fixture) error { return f.Client.FenceGroup(f.Context(), f.shard.Address, 1, 2) },
		"delete":      func(f *fixture) error { return f.Client.Trim(f.Context(), f.shard, 0) },
	} {
		for _, replacement := range []string{"foreign", "copy"} {
			t.Run(name+"/"+replacement, func(t *testing.T) {
				runWithFixture(t, 1, func(f *fixture) {
					mounted := &mountPoint{Memory: f.node.Memory, deviceID: 1}
					f.restartWith(drive.Config{Directories: []drivefs.FS{mounted}})
					f.requireError(f.appendBlocks(0, 1), nil)
					other := mountPoint{Memory: f.node.Memory.Clone(), deviceID: 2}
					if replacement == "foreign" {
						other = mountPoint{Memory: drivetest.NewCluster(f, 2, 1, 1).Nodes[0].Memory.Clone(), deviceID: 1}
					}
					expectedFiles := other.ListFiles()
					other.InjectErrors(func(operation drivefs.Operation, name string) error {
						if operation == drivefs.OperationWrite {
							f.Errorf("%s was written", name)
						}
						return nil
					})
					synctest.Wait()
					*mounted = other
					f.requireError(request(f), drive.ErrUnavailable)
					if actualFiles := other.ListFiles(); !slices.Equal(actualFiles, expectedFiles) {
						f.Errorf("files %v, expected %v", actualFiles, expectedFiles)
					}
				})
			})
		}
	}
}

func TestMountPointOfRemovedDriveIsNotFormatted(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		report := f.node.Service.Reports()[0]
		f.Source.Update(&clusterpb.MapUpdate{Drives: []*clusterpb.Drive{
			{Id: report.Id, NodeId: f.node.ID, Path: report.Path, MountPoint: true, State: clusterpb.Drive_REMOVED},
		}})
		unmounted := drivefs.NewMemory(report.Path, 1)
		f.restartOn(unmounted)
		f.requireFailure("not mounted")
		if files := unmounted.ListFiles(); len(files) > 0 {
			f.Errorf("the mount point has files %v, expected none", files)
		}
	})
}

func TestDriveReportsItsDevice(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		for omitsDeviceIDs, expected := range map[bool]uint64{false: 7, true: 0} {
			f.restartWith(drive.Config{Directories: []drivefs.FS{&mountPoint{Memory: f.node.Memory, deviceID: 7}}, OmitsDeviceIDs: omitsDeviceIDs})
			if actual := f.node.Service.Reports()[0].DeviceId; actual != expected {
				f.Errorf("device ID %d with OmitsDeviceIDs %t, expected %d", actual, omitsDeviceIDs, expected)
			}
		}
	})
}
