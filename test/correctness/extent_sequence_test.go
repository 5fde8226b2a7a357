package correctness

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/pebblestore"
	"github.com/tristore/tristore/internal/testcluster"
)

// modifyCounters gives the control store of a stopped node a wrong row that no checksum reveals.
func (f *fixture) modifyCounters(nodeIndex int, modify func(*controlpb.Counters)) {
	options := pebblestore.MakeOptions(pebblestore.Config{FS: f.Disks(nodeIndex).Index})
	database, err := pebble.Open(f.getDatabaseDirectory(nodeIndex, node.ControlStoreDirectory), options)
	requireNoError(f.t, err)
	countersKey := []byte("c")
	value, closer, err := database.Get(countersKey)
	requireNoError(f.t, err)
	counters := &controlpb.Counters{}
	requireNoError(f.t, counters.UnmarshalVT(value))
	requireNoError(f.t, closer.Close())
	modify(counters)
	value, err = counters.MarshalVT()
	requireNoError(f.t, err)
	requireNoError(f.t, database.Set(countersKey, value, pebble.Sync))
	requireNoError(f.t, database.Close())
}

func (f *fixture) electLeaderWithWrongCounters(modify func(*controlpb.Counters)) {
	const affectedIndex = 1
	time.Sleep(time.Second)
	f.Shutdown(affectedIndex)
	f.modifyCounters(affectedIndex, modify)
	f.Start(affectedIndex)
	// The leadership can end within a few round trips, so this polls more often than ensureLeader.
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(5 * time.Millisecond) {
		if status, _ := f.findHost(affectedIndex, node.ControlStoreDirectory).Status(firstGroupID); status.IsLeader {
			break
		}
		if time.Now().After(deadline) {
			f.t.Fatalf("node %d has not become the leader", affectedIndex)
		}
		for _, nodeIndex := range f.listReplicaHolders(node.ControlStoreDirectory) {
			f.findHost(nodeIndex, node.ControlStoreDirectory).TransferLeadership(firstGroupID, f.ListNodeIDs(affectedIndex)[0])
		}
	}
}

func TestControlLeaderWithWrongSequenceReissuesNoExtentID(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1})
		keys := f.putObjects(0, "photo", 3)
		issuedIDs := map[uint64]bool{}
		allocateExtents := func() {
			for range 20 {
				rows, err := f.Node(0).Control.AllocateExtents(t.Context(), cluster.AllocationRequest{Count: 4, WriterID: 1})
				requireNoError(t, err)
				for _, row := range rows {
					if issuedIDs[row.Id] {
						t.Fatalf("extent %x was allocated twice", row.Id)
					}
					issuedIDs[row.Id] = true
				}
			}
		}
		allocateExtents()
		f.electLeaderWithWrongCounters(func(counters *controlpb.Counters) { counters.LastExtentSequence = 0 })
		allocateExtents()
		if result := f.readObjects(4, keys); result.IntactCount != len(keys) {
			t.Errorf("reads of %d keys: %+v", len(keys), result)
		}
	})
}

func TestControlLeaderWithWrongSequenceReissuesNoBucketID(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1})
		f.electLeaderWithWrongCounters(func(counters *controlpb.Counters) { counters.LastBucketId = 0 })
		bucket, err := f.Node(0).Control.CreateBucket(t.Context(), "second", "")
		requireNoError(t, err)
		if bucket.Id == f.BucketID {
			t.Errorf("the new bucket has ID %d, like bucket %s", bucket.Id, testcluster.Bucket)
		}
	})
}
