package recovery

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// Control and the bucket's first range lose its deletion. Its second range, in another cell, keeps the marker DELETED.
func TestBucketIsUsableOrDeletedAfterAPartialRecovery(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, IndexCells: 2})
		f.SplitAt("m")
		time.Sleep(3 * time.Second)
		moveRangeToCell(f, "m", 2)
		time.Sleep(2 * fixture.MaxLostWrites)
		voters := f.ListReplicaHolders(node.IndexStoreDirectory)
		f.WaitForLogWrite()
		f.RequireSuccess(http.MethodDelete, "", "")
		f.LoseAndRecoverMetadata(voters...)
		releaseAndConverge(f)
		if f.SendRequest(0, http.MethodPut, "a", "content").Status == http.StatusNotFound {
			return
		}
		putStatus, listStatus := f.SendRequest(0, http.MethodPut, "z", "content").Status, f.SendRequest(0, http.MethodGet, "?list-type=2", "").Status
		if putStatus != http.StatusOK || listStatus != http.StatusOK {
			t.Errorf("after PUT a, PUT z gave status %d and LIST gave %d, expected 200; the findings are %v", putStatus, listStatus, f.ListFindingIDs())
		}
	})
}
