package objects

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivefs"
)

// waitUntilRebuiltElsewhere returns the shard that has replaced previous.
func (f *fixture) waitUntilRebuiltElsewhere(previous drive.Shard) (current drive.Shard) {
	f.t.Helper()
	f.WaitUntil(func() error {
		current = drive.LocateShard(f.Node(0).Control.Map(), previous.ExtentID, previous.Slot)
		row, err := f.Node(0).Control.GetExtent(f.t.Context(), previous.ExtentID)
		if err != nil || current == previous || !row.MissingSlots().IsEmpty() {
			return errors.Join(fmt.Errorf("the slot is %v, and the row is %v", current, row), err)
		}
		return nil
	})
	return current
}

// limitSpace leaves byteCount bytes available on filesystem.
func (f *fixture) limitSpace(filesystem *drivefs.Memory, byteCount int64) {
	volume, err := filesystem.Stat(".")
	requireError(f.t, err, nil)
	filesystem.SetCapacity(volume.CapacityBytes - volume.AvailableBytes + byteCount)
}

// A machine is rebuilt elsewhere and returns. When another drive fails, only its old files leave space in the site.
func TestRebuildTakesTheSpaceOfAReturnedDrive(t *testing.T) {
	runWithDrives(t, 2, func(t *testing.T, f *fixture) {
		const objectCount, site = 12, 1
		data, client := generateBytes(1, 1_000_000), f.Node(0).Control
		for index := range objectCount {
			f.putObject(fmt.Sprint(index), data)
		}
		extentID := f.getFirstLocator("0").ExtentId
		f.waitForExtent(extentID, cluster.IsSealedData[uint32, *clusterpb.Extent])
		row, err := client.GetExtent(t.Context(), extentID)
		requireError(t, err, nil)
		former := drive.LocateShard(client.Map(), extentID, site)
		var formerIndex int
		for _, nodeIndex := range f.ListSite(site) {
			if f.ListNodeIDs(nodeIndex)[0] == former.NodeID {
				formerIndex = nodeIndex
			}
		}
		f.Kill(formerIndex)
		f.waitUntilRebuiltElsewhere(former)
		f.Start(formerIndex)
		time.Sleep(time.Minute)

		for _, nodeIndex := range f.ListSite(site) {
			for _, filesystem := range f.Disks(nodeIndex).Drives {
				if filesystem != f.findFilesystem(former) {
					f.limitSpace(filesystem, 0)
				}
			}
		}
		f.limitSpace(f.findFilesystem(former), int64(row.BlockCount)*drive.BlockSize*3/4)
		time.Sleep(10 * time.Second)
		failed := drive.LocateShard(client.Map(), extentID, site+cluster.SiteCount)
		f.findFilesystem(failed).Empty()
		if current := f.waitUntilRebuiltElsewhere(failed); current.Address != former.Address {
			t.Errorf("the slot was rebuilt as %v, expected it on the drive of %v", current, former)
		}
		for index := range objectCount {
			f.requireContent(0, fmt.Sprint(index), data)
		}
	}, "quarantine_period=1d", "rebuild_delay=10s", "max_concurrent_moves=0")
}
