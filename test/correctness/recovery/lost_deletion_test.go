package recovery

import (
	"errors"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// The collector skips offline drives, so a deleted extent can keep a shard file until the next sweep.
func TestRecoveryDoesNotRestoreDeletedExtentWithOneRemainingFile(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, deleted := loseMetadataUntilQuarantineEnds(t)
		removeShardFiles(f, deleted.Id, erasure.Geometry(deleted.Geometry).Slots().Without(0))

		f.Start(f.ListNodes()...)
		_, err := f.RecoverMetadata()
		fixture.RequireNoError(t, err)
		if row, err := f.Node(0).Control.GetExtent(t.Context(), deleted.Id); row.GetState() != clusterpb.Extent_QUARANTINED {
			t.Errorf("the deleted extent is {%v} with error %v, expected that it stays quarantined", row, err)
		}
	})
}

func removeShardFiles(f *fixture.Fixture, extentID uint64, slots erasure.SlotSet) {
	removedCount := 0
	for _, nodeIndex := range f.ListNodes() {
		for _, filesystem := range f.Disks(nodeIndex).Drives {
			for slot := range slots.All() {
				if filesystem.Remove(drive.ShardFilePath(extentID, slot)) == nil {
					removedCount++
				}
			}
		}
	}
	if removedCount != slots.Count() {
		f.T.Fatalf("removed %d shard files of extent %#x, expected %d", removedCount, extentID, slots.Count())
	}
}

// loseMetadataUntilQuarantineEnds returns a stopped cluster without index disks, and a quarantined object extent.
func loseMetadataUntilQuarantineEnds(t *testing.T) (*fixture.Fixture, *clusterpb.Extent) {
	const quarantinePeriod = 30 * time.Second
	f := fixture.New(t, testcluster.Options{Seed: 8, Settings: map[string]string{
		"extent_max_age": "4s", "epoch_interval": "2s", "collection_interval": "2s", "quarantine_period": quarantinePeriod.String(),
	}})
	f.DeleteKeys(f.PutObjects(0, "deleted", 1))
	var quarantined []*clusterpb.Extent
	f.WaitUntil(func() error {
		quarantined = f.ListExtents(func(row *clusterpb.Extent) bool {
			return row.State == clusterpb.Extent_QUARANTINED && row.BlockCount > 0 && !cluster.IsRecoveryExtent(row.Id)
		})
		if len(quarantined) == 0 {
			return errors.New("no object extent is quarantined")
		}
		return nil
	})
	time.Sleep(fixture.MaxLostWrites)
	f.WipeIndexDisks(f.ListNodes()...)
	time.Sleep(quarantinePeriod)
	return f, quarantined[0]
}

func TestRecoveryDoesNotTakeOneMissingFileForADeletion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, quarantined := loseMetadataUntilQuarantineEnds(t)
		slots := erasure.Geometry(quarantined.Geometry).Slots()
		removeShardFiles(f, quarantined.Id, slots.Subtract(slots.Without(0)))
		f.Start(f.ListNodes()...)
		for _, filesystem := range f.ListDrives() {
			filesystem.InjectErrors(func(_ drivefs.Operation, name string) error {
				for slot := range slots.Without(0).All() {
					if name == drive.ShardFilePath(quarantined.Id, slot) {
						return syscall.EMFILE
					}
				}
				return nil
			})
		}
		_, err := f.RecoverMetadata()
		fixture.RequireNoError(t, err)
		if row, err := f.Node(0).Control.GetExtent(t.Context(), quarantined.Id); row.GetState() != clusterpb.Extent_SEALED {
			t.Errorf("the extent is {%v} with error %v, expected that it needs a new proof", row, err)
		}
	})
}
