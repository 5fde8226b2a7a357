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
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/metadatarecovery/restore"
	"github.com/tristore/tristore/internal/testcluster"
)

// runWithDeletedObject deletes an object, and calls test once its extent is quarantined.
func runWithDeletedObject(t *testing.T, test func(f *fixture, locator *clusterpb.Locator, requireUndelete func())) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 4, DrivesPerNode: 2, Settings: map[string]string{
			"extent_max_age": "4s", "epoch_interval": "2s", "collection_interval": "3s",
		}})
		keys := f.putObjects(0, "photo", 1)
		row, err := f.Node(0).Index.Get(t.Context(), index.Key{BucketID: f.BucketID, Name: keys[0]})
		requireNoError(t, err)
		time.Sleep(maxLostWrites)
		request := restore.UndeleteRequest{Since: time.Now().Add(-time.Second)}
		f.deleteKeys(keys)
		f.WaitUntil(func() error {
			extent, err := f.Node(0).Control.GetExtent(t.Context(), row.Locators[0].ExtentId)
			if err == nil && extent.State != clusterpb.Extent_QUARANTINED {
				return fmt.Errorf("the extent has state %s, expected QUARANTINED", extent.State)
			}
			return err
		})
		test(f, row.Locators[0], func() {
			f.requireUndeleted(request, keys[0])
			f.requireKeys(0, keys, nil)
		})
	})
}

// Without two triples, the other six slots of a 6+6 extent have rank four.
func TestUndeleteAfterADrainOfHalfOfTheGroup(t *testing.T) {
	runWithDeletedObject(t, func(f *fixture, locator *clusterpb.Locator, requireUndelete func()) {
		f.drainHalfOfGroup(locator)
		requireUndelete()
	})
}

func (f *fixture) drainHalfOfGroup(locator *clusterpb.Locator) {
	control := f.Node(0).Control
	driveIDs := control.Map().Groups[cluster.ExtentGroupID(locator.ExtentId)].DriveIds[:6]
	requireNoError(f.t, control.ChangeMap(f.t.Context(), func(current *cluster.Map) (*clusterpb.MapUpdate, error) {
		change := &clusterpb.MapUpdate{}
		for _, driveID := range driveIDs {
			draining := current.Drives[driveID].CloneVT()
			draining.State = clusterpb.Drive_DRAINING
			change.Drives = append(change.Drives, draining)
		}
		return change, nil
	}))
	f.WaitUntil(func() error {
		if slices.ContainsFunc(driveIDs, control.Map().IsDriveUsable) {
			return fmt.Errorf("some of the drives %x are not removed", driveIDs)
		}
		return nil
	})
}

func TestUndecodableQuarantinedExtentDoesNotBlockADrain(t *testing.T) {
	runWithDeletedObject(t, func(f *fixture, locator *clusterpb.Locator, _ func()) {
		for slot := range erasure.Geometry(locator.Geometry).Slots().All() {
			requireNoError(f.t, f.Node(0).Drives.Delete(f.t.Context(), drive.LocateShard(f.Node(0).Control.Map(), locator.ExtentId, slot)))
		}
		f.drainHalfOfGroup(locator)
	})
}

func TestUndeleteDecodesAroundWrongBytesUnderValidTrailers(t *testing.T) {
	runWithDeletedObject(t, func(f *fixture, locator *clusterpb.Locator, requireUndelete func()) {
		block := make([]byte, drive.BlockSize)
		drive.WriteTrailers(block, locator.ExtentId, 0, locator.StripeBlock)
		damagedCount := 0
		for _, filesystem := range f.listDrives() {
			if file, err := filesystem.Open(drive.ShardFilePath(locator.ExtentId, 0), drivefs.ModeWrite); err == nil {
				requireNoError(f.t, file.WriteAt([][]byte{block}, int64(locator.StripeBlock)*drive.BlockSize))
				damagedCount++
			}
		}
		if damagedCount != 1 {
			f.t.Fatalf("%d files were damaged, expected 1", damagedCount)
		}
		requireUndelete()
	})
}
