package correctness

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/testcluster"
)

func TestAcceptedLossKeepsObjectsThatWereMovedAfterTheCopies(t *testing.T) {
	t.Parallel()
	acceptLossAfterDrain(t, false)
}

func TestAcceptedLossReadsObjectsThatWereMovedFromDisconnectedDrives(t *testing.T) {
	t.Parallel()
	acceptLossAfterDrain(t, true)
}

// acceptLossAfterDrain continues from copies of the index directories that precede a drain whose source files are deleted.
func acceptLossAfterDrain(t *testing.T, disconnectsDrives bool) {
	synctest.Test(t, func(t *testing.T) {
		settings := map[string]string{"group_width": "12", "repack_group_width": "12"}
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 3, Settings: settings})
		keys := f.putObjects(0, "photo", 1)
		time.Sleep(maxLostWrites)
		copies := f.copyNodeDisks(f.ListNodes()...)
		for nodeIndex, disks := range copies {
			copies[nodeIndex] = testcluster.Disks{Index: disks.Index}
		}
		control := f.Node(0).Control
		row, err := f.Node(0).Index.Get(t.Context(), index.Key{BucketID: f.BucketID, Name: keys[0]})
		requireNoError(t, err)
		groupID := cluster.ExtentGroupID(row.Locators[0].ExtentId)
		before := control.Map()
		requireNoError(t, control.ModifyHeader(t.Context(), func(header *clusterpb.Header) { header.Settings.QuarantinePeriodMs = 5000 }))
		f.drainHalfOfGroup(row.Locators[0])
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
		f.crashAndRestore(copies)
		for _, filesystem := range f.listDrives() {
			isDrained := func(driveID uint64) bool { return before.Drives[driveID].Path == filesystem.Path() }
			if disconnectsDrives && slices.ContainsFunc(before.Groups[groupID].DriveIds[:6], isDrained) {
				filesystem.Fail()
			}
		}
		f.Start(f.ListNodes()...)
		time.Sleep(maxLostWrites)
		if report := f.acceptDataLoss(f.ListNodes()...); len(report.DanglingKeys) > 0 {
			t.Errorf("the dangling keys are %v, expected none", report.DanglingKeys)
		}
		f.WaitUntilReady()
		time.Sleep(maxLostWrites)
		f.requireKeys(0, keys, nil)
	})
}
