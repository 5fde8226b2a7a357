package correctness

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/testcluster"
)

func TestRecoveryKeepsARevocationFromJustBeforeTheLoss(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		key, err := callAdmin(f, 0, adminapi.CreateKey, adminapi.AccessKey{Owner: "alice", Unrestricted: true})
		requireNoError(t, err)
		time.Sleep(maxLostWrites)
		f.waitForLogWrite()
		_, err = callAdmin(f, 0, adminapi.RevokeKey, adminapi.KeyRequest{ID: key.ID})
		requireNoError(t, err)
		f.loseAndRecoverMetadata(f.ListNodes()...)
		if !f.Node(0).Control.Map().AccessKeys[key.ID].GetRevoked() {
			t.Errorf("key %s is not revoked after the recovery", key.ID)
		}
	})
}
