package objects

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/flow"
	"github.com/tristore/tristore/test/harness"
)

func (f *fixture) waitForGeometry(key string, expected erasure.Geometry) {
	f.t.Helper()
	f.WaitUntil(func() error {
		if actual := erasure.Geometry(f.getFirstLocator(key).Geometry); actual != expected {
			return fmt.Errorf("key %q has geometry %v, expected %v", key, actual, expected)
		}
		return nil
	})
}

func (f *fixture) findFilesystem(shard drive.Shard) *drivefs.Memory {
	for _, nodeIndex := range f.ListNodes() {
		for _, filesystem := range f.Disks(nodeIndex).Drives {
			if filesystem.Path() == f.Node(0).Control.Map().Drives[shard.DriveID].Path {
				return filesystem
			}
		}
	}
	f.t.Fatalf("no filesystem holds %v", shard)
	return nil
}

func TestWideExtentIsRepairedScrubbedAndDrained(t *testing.T) {
	const width, lostSlot, rottenSlot, drainedSlot = 63, 0, 61, 62
	runWithDrives(t, 6, func(t *testing.T, f *fixture) {
		photos, geometry, client := f.putPhotos(60, 30_000), erasure.DefaultGeometry(width), f.Node(0).Control
		f.waitForGeometry("photo0", geometry)
		extentID := f.getFirstLocator("photo0").ExtentId
		locateShard := func(slot int) drive.Shard { return drive.LocateShard(client.Map(), extentID, slot) }
		drainedID := locateShard(drainedSlot).DriveID
		f.findFilesystem(locateShard(lostSlot)).Fail()
		requireError(t, f.findFilesystem(locateShard(rottenSlot)).FlipBit(drive.ShardFilePath(extentID, rottenSlot), 5000), nil)
		requireError(t, client.ChangeMap(t.Context(), func(m *cluster.Map) (*clusterpb.MapUpdate, error) {
			drained := m.Drives[drainedID].CloneVT()
			drained.State = clusterpb.Drive_DRAINING
			return &clusterpb.MapUpdate{Drives: []*clusterpb.Drive{drained}}, nil
		}), nil)
		for _, slot := range []int{lostSlot, rottenSlot, drainedSlot} {
			f.WaitUntil(func() error {
				if locateShard(slot).DriveID == drainedID {
					return errors.New("the drive is not drained")
				}
				states, err := f.Node(0).Drives.Verify(t.Context(), drive.ClassScrub, locateShard(slot), 0, 2)
				return errors.Join(err, states.Err(0))
			})
		}
		f.requireExtent("photo0", extentID)

		f.Kill(f.ListSite(2)...)
		for slot := range geometry.Slots().OutsideSite(2).Lowest(geometry.OutageMargin()).All() {
			f.findFilesystem(locateShard(slot)).Fail()
		}
		f.requireContents(photos)
	}, "repack_age=1s", "repack_group_width=63", "scrub_period=10s")
}

// The quarantine keeps the inputs, and the free space is less than their outputs.
func TestRepackingInNearlyFullClusterLeavesSpaceForClients(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		photos := f.putPhotos(300, 30_000)
		f.waitUntilCollected()
		initialBytes := f.countShardBytes()
		capacity := initialBytes / 12 * 100 / 90
		f.setObjectCapacity(capacity)
		time.Sleep(2 * drive.CheckInterval) // Control has the earlier capacity until a check and a heartbeat have passed.
		f.setObjectCapacity(capacity)
		f.changeHeader(func(header *clusterpb.Header) { header.Settings.RepackAgeMs = 1 })
		f.WaitUntil(func() error {
			f.setObjectCapacity(capacity)
			// This is the condition of Drive.Full, except that a recovery extent that has just grown does not count.
			for _, nodeIndex := range f.ListNodes() {
				if _, usedBytes := countDriveBytes(f.Disks(nodeIndex).Drives[0]); usedBytes > capacity*95/100 {
					t.Fatalf("node %d uses %d of its drive's %d bytes, which reaches the reserve of clients", nodeIndex, usedBytes, capacity)
				}
			}
			if shardBytes := f.countShardBytes(); shardBytes > initialBytes*3/4 {
				return fmt.Errorf("the drives hold %d bytes, and held %d", shardBytes, initialBytes)
			}
			return nil
		})
		f.requireContents(photos)
	}, "extent_max_bytes=256KiB", "quarantine_period=6s")
}

func TestFullSiteDoesNotStopPuts(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		const fullSite = 1
		for _, nodeIndex := range f.ListSite(fullSite) {
			f.Disks(nodeIndex).Drives[0].SetCapacity(100_000)
		}
		photos := f.putPhotos(20, 100_000)
		time.Sleep(30 * time.Second)
		photos["late"] = generateBytes(1, 100_000)
		f.putObject("late", photos["late"])
		geometry := erasure.Geometry(f.getFirstLocator("late").Geometry)
		if site, _ := geometry.ExcludedSite(); site != fullSite {
			t.Fatalf("geometry is %v with site %d full", geometry, fullSite)
		}
		for _, nodeIndex := range f.ListSite(fullSite) {
			f.Disks(nodeIndex).Drives[0].SetCapacity(1 << 30)
		}
		f.waitForGeometry("late", erasure.DefaultGeometry(12))
		f.requireContents(photos)
	})
}

// setObjectCapacity gives each drive byteCount bytes besides its recovery extents and witness files, which would soon fill so small a drive.
func (f *fixture) setObjectCapacity(byteCount int64) {
	for _, nodeIndex := range f.ListNodes() {
		filesystem := f.Disks(nodeIndex).Drives[0]
		recoveryBytes, _ := countDriveBytes(filesystem)
		filesystem.SetCapacity(byteCount + recoveryBytes)
	}
}

func countDriveBytes(filesystem *drivefs.Memory) (recoveryBytes, otherBytes int64) {
	for _, file := range filesystem.ListFiles() {
		if harness.IsRecoveryFile(file.Name) || strings.HasPrefix(file.Name, "witness.") {
			recoveryBytes += file.Size
		} else {
			otherBytes += file.Size
		}
	}
	return recoveryBytes, otherBytes
}

// All nodes compact at once, into a reserve that holds a fraction of their outputs.
func TestCompactionByAllNodesFreesAFullCluster(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		photos := f.putPhotos(240, 100_000)
		f.waitUntilCollected()
		initialBytes := f.countShardBytes()
		capacity := initialBytes / 12 * 100 / 96
		f.setObjectCapacity(capacity)
		time.Sleep(2 * drive.CheckInterval)
		f.setObjectCapacity(capacity)
		requireError(t, f.putThrough(f.store(), "refused", photos["photo0"]), flow.ErrDrivesFull)
		for index := 1; index < 240; index += 2 {
			key := fmt.Sprint("photo", index)
			f.deleteObject(key)
			delete(photos, key)
		}
		f.WaitUntil(func() error {
			f.setObjectCapacity(capacity)
			if shardBytes := f.countShardBytes(); shardBytes > initialBytes*2/3 {
				return fmt.Errorf("the drives hold %d bytes, and held %d", shardBytes, initialBytes)
			}
			return f.putThrough(f.store(), "accepted", photos["photo0"])
		})
		f.requireContents(photos)
	}, "extent_max_bytes=2MiB", "quarantine_period=6s")
}
