package objects

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
)

// The two remaining drives of the site are too few to fence a 6+6 group without the failed ones.
func TestTwoDrivesOfOneSiteAreRebuiltDuringOutageOfAnother(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		const unavailableSite, damagedSite = 2, 1
		data := generateBytes(1, 200_000)
		f.putObject("key", data)
		extentID := f.getFirstLocator("key").ExtentId
		f.waitUntilCollected()
		f.Kill(f.ListSite(unavailableSite)...)
		f.WaitUntil(func() error {
			if !f.Node(0).Control.Map().FindUnavailableSites()[unavailableSite] {
				return errors.New("the site is not unavailable")
			}
			return nil
		})
		emptied := f.ListSite(damagedSite)[:2]
		for _, nodeIndex := range emptied {
			f.Disks(nodeIndex).Drives[0].Empty()
		}
		previousDrives := f.Node(0).Control.Map().Groups[cluster.ExtentGroupID(extentID)].DriveIds
		f.WaitUntil(func() error {
			row, err := f.Node(0).Control.GetExtent(t.Context(), extentID)
			group := f.Node(0).Control.Map().Groups[cluster.ExtentGroupID(extentID)]
			var replaced erasure.SlotSet
			for slot, driveID := range group.DriveIds {
				if driveID != previousDrives[slot] {
					replaced = replaced.With(slot)
				}
			}
			if err != nil || replaced.Count() != len(emptied) || !row.MissingSlots().IsEmpty() {
				return errors.Join(fmt.Errorf("slots %v are replaced, and the row is %v", replaced, row), err)
			}
			return nil
		})
		f.requireContent(1, "key", data)
	})
}

// Six slots are online, which decode the extent, and fence its group only through the maps of their nodes. The running machines have spare drives.
func TestTwoMachinesOfOneSiteAreRebuiltDuringOutageOfAnother(t *testing.T) {
	runWithDrives(t, 2, func(t *testing.T, f *fixture) {
		f.putObject("key", generateBytes(1, 200_000))
		extentID, client := f.getFirstLocator("key").ExtentId, f.Node(0).Control
		f.waitUntilCollected()
		f.Kill(f.ListSite(2)...)
		f.WaitUntil(func() error {
			if !client.Map().FindUnavailableSites()[2] {
				return errors.New("the site is not unavailable")
			}
			return nil
		})
		f.Kill(f.ListSite(1)[2:]...) // Only one of them is a voter.
		time.Sleep(time.Minute)
		row, err := client.GetExtent(t.Context(), extentID)
		requireError(t, err, nil)
		online := client.Map().FindOnlineSlots(client.Map().Groups[cluster.ExtentGroupID(extentID)])
		if shardCount := online.Subtract(row.MissingSlots()).Count(); shardCount != 8 {
			t.Errorf("the extent has %d online shards, expected 8", shardCount)
		}
	}, "rebuild_delay=10s")
}

// The writer is in the unavailable site, and leaves its extent open.
func TestOpenExtentIsRebuiltWithoutASiteAndTwoMachines(t *testing.T) {
	runWithDrives(t, 2, func(t *testing.T, f *fixture) {
		data := generateBytes(1, 200_000)
		requireError(t, f.putThrough(f.Node(f.ListSite(2)[0]).Store, "key", data), nil)
		extentID, client := f.getFirstLocator("key").ExtentId, f.Node(0).Control
		f.Kill(append(f.ListSite(2), f.ListSite(1)[2:]...)...)
		f.WaitUntil(func() error {
			row, err := client.GetExtent(t.Context(), extentID)
			online := client.Map().FindOnlineSlots(client.Map().Groups[cluster.ExtentGroupID(extentID)])
			if err != nil || !row.HasProvisionalSeal || online.Subtract(row.MissingSlots()).Count() != 8 {
				return errors.Join(fmt.Errorf("slots %v are online, and the row is %v", online, row), err)
			}
			return nil
		})
		for _, nodeIndex := range f.ListSite(0)[2:] {
			for _, disk := range f.Disks(nodeIndex).Drives {
				disk.Empty()
			}
		}
		f.requireContent(0, "key", data)
	}, "rebuild_delay=10s", "extent_max_age=10m")
}

func TestRebuildContinuesOnAnotherDriveIfItsDriveIsFull(t *testing.T) {
	runWithDrives(t, 2, func(t *testing.T, f *fixture) {
		data := generateBytes(1, 2_000_000)
		f.putObject("key", data)
		extentID, client := f.getFirstLocator("key").ExtentId, f.Node(0).Control
		f.waitUntilCollected()
		shard := drive.LocateShard(client.Map(), extentID, 0)
		disk := f.findFilesystem(shard)
		requireError(t, disk.Remove(drive.ShardFilePath(extentID, 0)), nil)
		disk.SetCapacity(1)
		f.Kill(f.ListSite(2)...) // Rebalancing and repacking pause.
		client.ReportDamage(extentID, erasure.SlotSetOf(0))
		f.WaitUntil(func() error {
			row, err := client.GetExtent(t.Context(), extentID)
			if current := drive.LocateShard(client.Map(), extentID, 0); err != nil || current == shard || !row.MissingSlots().IsEmpty() {
				return errors.Join(fmt.Errorf("slot 0 is %v, and the row is %v", current, row), err)
			}
			return nil
		})
		f.requireContent(1, "key", data)
	})
}
