package undelete

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/recovery"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// runWithDeletedObject deletes an object, and calls test once its extent is quarantined.
func runWithDeletedObject(t *testing.T, test func(f *fixture.Fixture, locator *clusterpb.Locator, requireUndelete func())) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 4, DrivesPerNode: 2, Settings: map[string]string{
			"extent_max_age": "4s", "epoch_interval": "2s", "collection_interval": "3s",
		}})
		keys := f.PutObjects(0, "photo", 1)
		row, err := f.Node(0).Index.Get(t.Context(), index.Key{BucketID: f.BucketID, Name: keys[0]})
		fixture.RequireNoError(t, err)
		time.Sleep(fixture.MaxLostWrites)
		request := recovery.UndeleteRequest{Since: time.Now().Add(-time.Second)}
		f.DeleteKeys(keys)
		f.WaitUntil(func() error {
			extent, err := f.Node(0).Control.GetExtent(t.Context(), row.Locators[0].ExtentId)
			if err == nil && extent.State != clusterpb.Extent_QUARANTINED {
				return fmt.Errorf("the extent has state %s, expected QUARANTINED", extent.State)
			}
			return err
		})
		test(f, row.Locators[0], func() {
			requireUndeleted(f, request, keys[0])
			f.RequireKeys(0, keys, nil)
		})
	})
}

// Without two triples, the other six slots of a 6+6 extent have rank four.
func TestUndeleteAfterADrainOfHalfOfTheGroup(t *testing.T) {
	runWithDeletedObject(t, func(f *fixture.Fixture, locator *clusterpb.Locator, requireUndelete func()) {
		f.DrainHalfOfGroup(locator)
		requireUndelete()
	})
}

func TestUndecodableQuarantinedExtentDoesNotBlockADrain(t *testing.T) {
	runWithDeletedObject(t, func(f *fixture.Fixture, locator *clusterpb.Locator, _ func()) {
		for slot := range erasure.Geometry(locator.Geometry).Slots().All() {
			fixture.RequireNoError(f.T, f.Node(0).Drives.Delete(f.T.Context(), drive.LocateShard(f.Node(0).Control.Map(), locator.ExtentId, slot)))
		}
		f.DrainHalfOfGroup(locator)
	})
}

func TestUndeleteDecodesAroundWrongBytesUnderValidTrailers(t *testing.T) {
	runWithDeletedObject(t, func(f *fixture.Fixture, locator *clusterpb.Locator, requireUndelete func()) {
		block := make([]byte, drive.BlockSize)
		drive.WriteTrailers(block, locator.ExtentId, 0, locator.StripeBlock)
		damagedCount := 0
		for _, filesystem := range f.ListDrives() {
			if file, err := filesystem.Open(drive.ShardFilePath(locator.ExtentId, 0), drivefs.ModeWrite); err == nil {
				fixture.RequireNoError(f.T, file.WriteAt([][]byte{block}, int64(locator.StripeBlock)*drive.BlockSize))
				damagedCount++
			}
		}
		if damagedCount != 1 {
			f.T.Fatalf("%d files were damaged, expected 1", damagedCount)
		}
		requireUndelete()
	})
}
