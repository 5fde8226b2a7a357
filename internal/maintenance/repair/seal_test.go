package repair

import (
	"bytes"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivetest"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/extenttest"
	"github.com/tristore/tristore/internal/extent/seal"
	"github.com/tristore/tristore/internal/fault"
)

// sealPrefix records a seal of the first blockCount blocks of stored.
func (f *fixture) sealPrefix(stored *storedExtent, blockCount uint32) {
	f.Helper()
	_, err := f.table.SealExtent(f.Context(), cluster.Seal{
		ExtentID: stored.Id, Geometry: stored.Geometry, BlockCount: blockCount, IsProvisional: blockCount < stored.BlockCount,
	})
	f.requireNoError(err)
}

// writeExtentWithWaitingSeal returns an extent of two stripes, of which the first has a provisional seal. Slot 2 has
// a new drive. The group keeps its generation, so that no node attempts the final seal.
func (f *fixture) writeExtentWithWaitingSeal() *storedExtent {
	stored := f.writeExtent(1, false, 100_000, 100_000)
	f.sealPrefix(stored, stored.stripes[1].StripeBlock)
	f.replaceSlots(1, 2)
	f.modifyGroup(1, func(group *clusterpb.Group) { group.Generation-- })
	return stored
}

func TestRebuildOfProvisionalSealDoesNotCompleteLongerSeal(t *testing.T) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		stored := f.writeExtentWithWaitingSeal()
		resume := f.pauseAt(PointBeforeRecord)
		f.sealPrefix(stored, stored.BlockCount)
		resume()
		f.requireRestored(stored, erasure.SlotSet{})
	})
}

func TestFormerDriveKeepsAndCopiesBlocksAfterProvisionalSeal(t *testing.T) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		former := f.FindNode(cluster.ExtentID(1, 0), 2)
		stored := f.writeExtentWithWaitingSeal()
		f.waitUntil("the first stripe is rebuilt", func() bool { return f.getRow(stored).MissingSlots().IsEmpty() })
		time.Sleep(4 * sweepInterval)
		if !f.getRow(stored).HasProvisionalSeal {
			f.Fatal("the extent has a final seal")
		}
		for name, node := range map[string]*drivetest.Node{"former": former, "current": f.FindNode(stored.Id, 2)} {
			if !bytes.Equal(f.readShard(node, stored, 2), stored.shards[2]) {
				f.Errorf("the %s drive does not hold both stripes", name)
			}
		}
	})
}

func TestWaitingSealIsRetriedWithBackoffAndAfterChangeOfNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{T: t, Cluster: drivetest.NewCluster(t, 1, 12, 1)}
		f.table = extenttest.NewTable(f.Source)
		rows, err := f.table.AllocateExtents(t.Context(), cluster.AllocationRequest{WriterID: 1})
		f.requireNoError(err)
		f.table.MarkWriterDead(1)
		f.cutOffSite(0)
		var attemptCount atomic.Int32
		maintainer := f.FindNode(rows[0].Id, 1)
		dependencies := extent.Dependencies{Source: f.Source, Table: f.table, Drives: drive.NewClient(maintainer.Transport), Hook: func(point fault.Point) {
			if point == extent.PointRecoveryAfterFence {
				attemptCount.Add(1)
			}
		}}
		defer Start(Config{Transport: maintainer.Transport, Source: f.Source, Table: f.table, Sealer: seal.New(dependencies), Clock: virtualClock{}}).Close()
		start := time.Now()
		f.waitUntil("the delay has reached its limit", func() bool { return attemptCount.Load() == 5 })
		if elapsed := time.Since(start); elapsed < maxSealRetryDelay {
			t.Fatalf("five attempts took %v, expected at least %v", elapsed, maxSealRetryDelay)
		}

		f.Network.Heal()
		time.Sleep(5 * time.Second)
		f.Source.Update(&clusterpb.MapUpdate{Nodes: []*clusterpb.Node{{Id: f.FindNode(rows[0].Id, 0).ID, ModifiedVersion: f.Source.Map().Version + 1}}})
		time.Sleep(2 * pollInterval)
		if row := f.getRow(&storedExtent{Extent: rows[0]}); row.State != clusterpb.Extent_SEALED {
			t.Errorf("the extent has state %v after the return of its node, expected SEALED", row.State)
		}
	})
}

func TestRebuildOfProvisionalSealKeepsBlocksThatAreAddedMeanwhile(t *testing.T) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		stored := f.writeExtentWithWaitingSeal()
		resume := f.pauseAt(PointAfterWrite)
		isComplete := func() bool { return bytes.Equal(f.readShard(f.FindNode(stored.Id, 2), stored, 2), stored.shards[2]) }
		f.waitUntil("the former drive has copied the second stripe", isComplete)
		resume()
		f.waitUntil("the rebuild has ended", func() bool { return f.getRow(stored).MissingSlots().IsEmpty() })
		blockCount, err := f.Client.Sync(f.Context(), drive.LocateShard(f.Source.Map(), stored.Id, 2))
		if err != nil || blockCount != stored.BlockCount {
			f.Errorf("the file has %d blocks and error %v, expected %d", blockCount, err, stored.BlockCount)
		}
	})
}

func TestFinalSealEndsTheDelayAfterFailedRebuilds(t *testing.T) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		stored := f.writeExtent(1, false, 100_000, 100_000)
		for slot := range 10 {
			f.corruptBlock(stored, slot, 0)
		}
		f.sealPrefix(stored, stored.stripes[1].StripeBlock)
		f.replaceSlots(1, 2)
		f.modifyGroup(1, func(group *clusterpb.Group) { group.Generation-- })
		time.Sleep(5 * time.Minute)
		if row := f.getRow(stored); !row.HasProvisionalSeal || row.Unrecoverable {
			f.Fatalf("the row is {%v}, expected a provisional seal without a decision", row)
		}
		f.sealPrefix(stored, stored.BlockCount)
		time.Sleep(10 * time.Second)
		if row := f.getRow(stored); !row.Unrecoverable {
			f.Fatalf("the row is {%v} 10 s after its seal, expected it to be unrecoverable", row)
		}
	})
}
