package correctness

import (
	"net/http"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
)

// No node restarts. One voter has missed a split and needs snapshots; then a site and one index drive fail.
func TestFiveVotersThatNeverRestartedServeAChildRange(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2, MaxLogBytes: 2048})
		const laggingIndex, failedIndex = 3, 4
		time.Sleep(maxLostWrites)
		f.Network.Isolate(f.ListNodeIDs(laggingIndex)...)
		time.Sleep(maxLostWrites)
		f.splitAt("m")
		parentKeys, childKeys := f.putObjects(0, "a", 60), f.putObjects(0, "z", 1)
		f.Crash(f.ListSite(2)...)
		f.InjectIndexErrors(failedIndex, func(errorfs.Op) error { return syscall.EIO })
		time.Sleep(3 * time.Second)
		f.Network.ResetConnections(f.ListNodeIDs(laggingIndex)[0])
		f.Network.Heal()
		time.Sleep(2 * time.Minute)
		for _, key := range []string{parentKeys[0], childKeys[0]} {
			if status := f.sendRequest(0, http.MethodHead, key, "").status; status != http.StatusOK {
				t.Errorf("HEAD %s gave status %d after 2 minutes, expected 200; the findings are %v", key, status, f.listFindingIDs())
			}
		}
		attestedCount, err := f.findHost(laggingIndex, node.IndexStoreDirectory).AttestStore()
		requireNoError(t, err)
		t.Logf("after the attestation of %d replicas, HEAD gave status %d", attestedCount, f.sendRequest(0, http.MethodHead, childKeys[0], "").status)
	})
}
