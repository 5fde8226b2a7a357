package recovery

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

func TestAcceptedLossKeepsObjectsThatWereMovedAfterTheCopies(t *testing.T) {
	t.Parallel()
	acceptLossAfterDrain(t, false, false)
}

func TestAcceptedLossReadsObjectsThatWereMovedFromDisconnectedDrives(t *testing.T) {
	t.Parallel()
	acceptLossAfterDrain(t, true, false)
}

// The disconnected drives can leave another group undecodable. The recovery may then refuse until they return.
func TestAcceptedLossKeepsMovedObjectsInAnyLayoutOfDisconnectedDrives(t *testing.T) {
	t.Parallel()
	acceptLossAfterDrain(t, true, true)
}

func TestAcceptedLossKeepsMovedObjectsWhoseSourceFilesArePartlyDeleted(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		settings := map[string]string{"group_width": "12", "repack_group_width": "12", "extent_max_age": "2s"}
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 3, Settings: settings})
		// The group of locator has a second extent, whose files remain on the drained drives.
		var keys []string
		var locator *clusterpb.Locator
		extentIDsByGroup := map[uint32]uint64{}
		for number := 0; locator == nil; number++ {
			if number > len(f.Node(0).Control.Map().Groups) {
				t.Fatal("no group has two extents with objects")
			}
			time.Sleep(5 * time.Second) // Each object gets another extent.
			keys = append(keys, f.PutObjects(0, fmt.Sprintf("photo%d-", number), 1)...)
			row, err := f.Node(0).Index.Get(t.Context(), index.Key{BucketID: f.BucketID, Name: keys[number]})
			fixture.RequireNoError(t, err)
			extentID := row.Locators[0].ExtentId
			if other := extentIDsByGroup[cluster.ExtentGroupID(extentID)]; other != 0 && other != extentID {
				locator = row.Locators[0]
			}
			extentIDsByGroup[cluster.ExtentGroupID(extentID)] = extentID
		}
		time.Sleep(fixture.MaxLostWrites)
		copies := copyIndexDisks(f)
		before := f.Node(0).Control.Map()
		f.DrainHalfOfGroup(locator)
		time.Sleep(fixture.MaxLostWrites)
		f.CrashAndRestore(copies)
		for slot, driveID := range before.Groups[cluster.ExtentGroupID(locator.ExtentId)].DriveIds[:6] {
			for _, filesystem := range f.ListDrives() {
				if filesystem.Path() == before.Drives[driveID].Path {
					fixture.RequireNoError(t, filesystem.Remove(drive.ShardFilePath(locator.ExtentId, slot)))
				}
			}
		}
		requireAcceptedLossKeepsKeys(f, keys)
	})
}

// acceptLossAfterDrain continues from copies of the index directories that precede a drain whose source files are deleted.
func acceptLossAfterDrain(t *testing.T, disconnectsDrives, acceptsAnyLayout bool) {
	synctest.Test(t, func(t *testing.T) {
		settings := map[string]string{"group_width": "12", "repack_group_width": "12"}
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 3, Settings: settings})
		keys, locator := putObjectsUntil(f, func(extentID uint64) bool {
			return !disconnectsDrives || acceptsAnyLayout || areOtherGroupsDecodableWithoutHalf(f, cluster.ExtentGroupID(extentID))
		})
		time.Sleep(fixture.MaxLostWrites)
		copies := copyIndexDisks(f)
		control := f.Node(0).Control
		groupID := cluster.ExtentGroupID(locator.ExtentId)
		before := control.Map()
		fixture.RequireNoError(t, control.ModifyHeader(t.Context(), func(header *clusterpb.Header) { header.Settings.QuarantinePeriodMs = 5000 }))
		f.DrainHalfOfGroup(locator)
		hasFiles := func(driveID uint64) bool {
			files, err := drive.NewClient(f.Node(0).Transport).ListShardFiles(t.Context(), drive.LocateDrive(before, driveID), groupID)
			return err != nil || len(files) > 0
		}
		f.WaitUntil(func() error {
			if slices.ContainsFunc(before.Groups[groupID].DriveIds[:6], hasFiles) {
				return fmt.Errorf("the drained drives have files of group %d", groupID)
			}
			return nil
		})
		f.CrashAndRestore(copies)
		for _, filesystem := range f.ListDrives() {
			isDrained := func(driveID uint64) bool { return before.Drives[driveID].Path == filesystem.Path() }
			if disconnectsDrives && slices.ContainsFunc(before.Groups[groupID].DriveIds[:6], isDrained) {
				filesystem.Fail()
			}
		}
		if !acceptsAnyLayout {
			requireAcceptedLossKeepsKeys(f, keys)
			return
		}
		f.Start(f.ListNodes()...)
		time.Sleep(fixture.MaxLostWrites)
		client := f.NewRecoveryClient()
		defer client.Close()
		report, err := client.AcceptDataLoss(t.Context(), f.ListNodeNames(f.ListNodes()...))
		if err != nil && strings.Contains(err.Error(), "drives of placement group") {
			f.Kill(f.ListNodes()...)
			for _, filesystem := range f.ListDrives() {
				filesystem.InjectErrors(nil)
			}
			requireAcceptedLossKeepsKeys(f, keys)
			return
		}
		if err != nil || len(report.DanglingKeys) > 0 {
			t.Fatalf("the recovery gave the dangling keys %v and error %v, expected neither", report.DanglingKeys, err)
		}
		f.WaitUntilReady()
		time.Sleep(fixture.MaxLostWrites)
		f.RequireKeys(0, keys, nil)
	})
}

// putObjectsUntil writes through one gateway after another until isSuitable accepts the extent of an object, whose locator it returns.
func putObjectsUntil(f *fixture.Fixture, isSuitable func(extentID uint64) bool) (keys []string, locator *clusterpb.Locator) {
	for number := range 100 {
		keys = append(keys, f.PutObjects(number%len(f.ListNodes()), fmt.Sprintf("photo%d-", number), 1)...)
		row, err := f.Node(0).Index.Get(f.T.Context(), index.Key{BucketID: f.BucketID, Name: keys[number]})
		fixture.RequireNoError(f.T, err)
		if isSuitable(row.Locators[0].ExtentId) {
			return keys, row.Locators[0]
		}
	}
	f.T.Fatalf("none of %d objects has a suitable extent", len(keys))
	return nil, nil
}

// areOtherGroupsDecodableWithoutHalf reports whether only groupID needs the drives of its first six slots.
// A recovery refuses an undecodable group, and restores no move of a group without files.
func areOtherGroupsDecodableWithoutHalf(f *fixture.Fixture, groupID uint32) bool {
	groups := f.Node(0).Control.Map().Groups
	isConnected := func(driveID uint64) bool { return !slices.Contains(groups[groupID].DriveIds[:6], driveID) }
	for _, group := range groups {
		if group.Id != groupID && !erasure.DefaultGeometry(len(group.DriveIds)).IsDecodable(cluster.SelectSlots(group, isConnected)) {
			return false
		}
	}
	return true
}

func copyIndexDisks(f *fixture.Fixture) map[int]testcluster.Disks {
	copies := f.CopyNodeDisks(f.ListNodes()...)
	for nodeIndex, disks := range copies {
		copies[nodeIndex] = testcluster.Disks{Index: disks.Index}
	}
	return copies
}

// requireAcceptedLossKeepsKeys starts all nodes, accepts the loss, and reads keys before the release.
func requireAcceptedLossKeepsKeys(f *fixture.Fixture, keys []string) {
	f.Start(f.ListNodes()...)
	time.Sleep(fixture.MaxLostWrites)
	if report := f.AcceptDataLoss(f.ListNodes()...); len(report.DanglingKeys) > 0 {
		f.T.Errorf("the dangling keys are %v, expected none", report.DanglingKeys)
	}
	f.WaitUntilReady()
	time.Sleep(fixture.MaxLostWrites)
	f.RequireKeys(0, keys, nil)
}
