package replicas

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

var storeNames = []string{node.ControlStoreDirectory, node.IndexStoreDirectory}

// One node starts with the index directory that a node of the same name had in another cluster. The only
// history of that cluster is that each node was down once for 40 s.
func TestIndexDirectoryOfAnotherClusterDeletesNoReplica(t *testing.T) {
	t.Parallel()
	const affectedIndex = 0
	var foreignDisks testcluster.Disks
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		for _, nodeIndex := range f.ListNodes() {
			f.Shutdown(nodeIndex)
			time.Sleep(40 * time.Second)
			f.Start(nodeIndex)
			time.Sleep(10 * time.Second)
		}
		f.Shutdown(affectedIndex)
		foreignDisks = f.Disks(affectedIndex)
	})
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 2})
		keys := f.PutObjects(1, "photo", 5)
		f.Shutdown(affectedIndex)
		ownDisks := f.Disks(affectedIndex)
		f.ReplaceDisks(affectedIndex, testcluster.Disks{Index: foreignDisks.Index})
		f.Start(affectedIndex)
		time.Sleep(30 * time.Second)
		f.Kill(affectedIndex)
		for _, storeName := range storeNames {
			if holders := f.ListReplicaHolders(storeName); len(holders) < 8 {
				t.Errorf("%s group %d has replicas on nodes %v of the 11 other nodes, expected at least 8", storeName, fixture.FirstGroupID, holders)
			}
		}

		// The operator corrects the mistake and restarts every node.
		f.Kill(f.ListNodes()...)
		time.Sleep(5 * time.Second)
		f.ReplaceDisks(affectedIndex, testcluster.Disks{Index: ownDisks.Index})
		f.Start(f.ListNodes()...)
		time.Sleep(2 * time.Minute)
		if result := f.ReadObjects(1, keys); result.IntactCount != len(keys) {
			t.Errorf("after the correction: %+v; control replicas on nodes %v, index replicas on nodes %v",
				result, f.ListReplicaHolders(node.ControlStoreDirectory), f.ListReplicaHolders(node.IndexStoreDirectory))
		}
	})
}

// All nodes start while their index drives are not mounted.
func TestUnmountedIndexDrivesCreateNoCluster(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		keys := f.PutObjects(1, "photo", 1)
		f.Kill(f.ListNodes()...)
		for _, nodeIndex := range f.ListNodes() {
			f.ReplaceDisks(nodeIndex, testcluster.Disks{Index: f.NewEmptyDisks(nodeIndex).Index})
		}
		f.Start(f.ListNodes()...)
		time.Sleep(10 * time.Second)
		if actual := f.SendRequest(1, http.MethodGet, keys[0], ""); actual.Status != http.StatusServiceUnavailable {
			t.Errorf("GET returned %d, expected 503: %s", actual.Status, actual.Body)
		}
	})
}
