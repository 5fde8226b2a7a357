package correctness

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
)

// Control and the bucket's first range lose its deletion. Its second range, in another cell, keeps the marker DELETED.
func TestBucketIsUsableOrDeletedAfterAPartialRecovery(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, IndexCells: 2})
		f.splitAt("m")
		time.Sleep(3 * time.Second)
		f.moveRangeToCell("m", 2)
		time.Sleep(2 * maxLostWrites)
		voters := f.listReplicaHolders(node.IndexStoreDirectory)
		f.waitForLogWrite()
		f.requireSuccess(http.MethodDelete, "", "")
		f.loseAndRecoverMetadata(voters...)
		f.releaseAndConverge()
		if f.sendRequest(0, http.MethodPut, "a", "content").status == http.StatusNotFound {
			return
		}
		putStatus, listStatus := f.sendRequest(0, http.MethodPut, "z", "content").status, f.sendRequest(0, http.MethodGet, "?list-type=2", "").status
		if putStatus != http.StatusOK || listStatus != http.StatusOK {
			t.Errorf("after PUT a, PUT z gave status %d and LIST gave %d, expected 200; the findings are %v", putStatus, listStatus, f.listFindingIDs())
		}
	})
}
