package replicas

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
	"github.com/tristore/tristore/test/correctness/fixture"
)

// modifyCounters gives the control store of a stopped node a wrong row that no checksum reveals.
func modifyCounters(f *fixture.Fixture, nodeIndex int, modify func(*controlpb.Counters)) {
	options := pebblestore.MakeOptions(pebblestore.Config{FS: f.Disks(nodeIndex).Index})
	database, err := pebble.Open(f.GetDatabaseDirectory(nodeIndex, node.ControlStoreDirectory), options)
	fixture.RequireNoError(f.T, err)
	countersKey := []byte("c")
	value, closer, err := database.Get(countersKey)
	fixture.RequireNoError(f.T, err)
	counters := &controlpb.Counters{}
	fixture.RequireNoError(f.T, counters.UnmarshalVT(value))
	fixture.RequireNoError(f.T, closer.Close())
	modify(counters)
	value, err = counters.MarshalVT()
	fixture.RequireNoError(f.T, err)
	fixture.RequireNoError(f.T, database.Set(countersKey, value, pebble.Sync))
	fixture.RequireNoError(f.T, database.Close())
}

func electLeaderWithWrongCounters(f *fixture.Fixture, modify func(*controlpb.Counters)) {
	const affectedIndex = 1
	time.Sleep(time.Second)
	f.Shutdown(affectedIndex)
	modifyCounters(f, affectedIndex, modify)
	f.Start(affectedIndex)
	// The leadership can end within a few round trips, so this polls more often than EnsureLeader.
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(5 * time.Millisecond) {
		if status, _ := f.FindHost(affectedIndex, node.ControlStoreDirectory).Status(fixture.FirstGroupID); status.IsLeader {
			break
		}
		if time.Now().After(deadline) {
			f.T.Fatalf("node %d has not become the leader", affectedIndex)
		}
		for _, nodeIndex := range f.ListReplicaHolders(node.ControlStoreDirectory) {
			f.FindHost(nodeIndex, node.ControlStoreDirectory).TransferLeadership(fixture.FirstGroupID, f.ListNodeIDs(affectedIndex)[0])
		}
	}
}

func TestControlLeaderWithWrongSequenceReissuesNoExtentID(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		keys := f.PutObjects(0, "photo", 3)
		issuedIDs := map[uint64]bool{}
		allocateExtents := func() {
			for range 20 {
				rows, err := f.Node(0).Control.AllocateExtents(t.Context(), cluster.AllocationRequest{Count: 4, WriterID: 1})
				fixture.RequireNoError(t, err)
				for _, row := range rows {
					if issuedIDs[row.Id] {
						t.Fatalf("extent %x was allocated twice", row.Id)
					}
					issuedIDs[row.Id] = true
				}
			}
		}
		allocateExtents()
		electLeaderWithWrongCounters(f, func(counters *controlpb.Counters) { counters.LastExtentSequence = 0 })
		allocateExtents()
		if result := f.ReadObjects(4, keys); result.IntactCount != len(keys) {
			t.Errorf("reads of %d keys: %+v", len(keys), result)
		}
	})
}

func TestControlLeaderWithWrongSequenceReissuesNoBucketID(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		electLeaderWithWrongCounters(f, func(counters *controlpb.Counters) { counters.LastBucketId = 0 })
		bucket, err := f.Node(0).Control.CreateBucket(t.Context(), "second", "")
		fixture.RequireNoError(t, err)
		if bucket.Id == f.BucketID {
			t.Errorf("the new bucket has ID %d, like bucket %s", bucket.Id, testcluster.Bucket)
		}
	})
}
