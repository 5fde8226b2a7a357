package objects

import (
	"errors"
	"fmt"
	"testing"

	"github.com/tristore/tristore/internal/cluster"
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
				return errors.New("the site is not dark")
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
