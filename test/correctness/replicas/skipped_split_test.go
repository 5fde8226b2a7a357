package replicas

import (
	"net/http"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// No node restarts. One voter has missed a split and needs snapshots; then a site and one index drive fail.
func TestFiveVotersThatNeverRestartedServeAChildRange(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2, MaxLogBytes: 2048})
		const laggingIndex, failedIndex = 3, 4
		time.Sleep(fixture.MaxLostWrites)
		f.Network.Isolate(f.ListNodeIDs(laggingIndex)...)
		time.Sleep(fixture.MaxLostWrites)
		f.SplitAt("m")
		parentKeys, childKeys := f.PutObjects(0, "a", 60), f.PutObjects(0, "z", 1)
		f.Crash(f.ListSite(2)...)
		f.InjectIndexErrors(failedIndex, func(errorfs.Op) error { return syscall.EIO })
		time.Sleep(3 * time.Second)
		f.Network.ResetConnections(f.ListNodeIDs(laggingIndex)[0])
		f.Network.Heal()
		time.Sleep(2 * time.Minute)
		for _, key := range []string{parentKeys[0], childKeys[0]} {
			if status := f.SendRequest(0, http.MethodHead, key, "").Status; status != http.StatusOK {
				t.Errorf("HEAD %s gave status %d after 2 minutes, expected 200; the findings are %v", key, status, f.ListFindingIDs())
			}
		}
		attestedCount, err := f.FindHost(laggingIndex, node.IndexStoreDirectory).AttestStore()
		fixture.RequireNoError(t, err)
		t.Logf("after the attestation of %d replicas, HEAD gave status %d", attestedCount, f.SendRequest(0, http.MethodHead, childKeys[0], "").Status)
	})
}
