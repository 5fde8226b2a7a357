package recovery

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

func TestRecoveryKeepsARevocationFromJustBeforeTheLoss(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		key, err := fixture.CallAdmin(f, 0, adminapi.CreateKey, adminapi.AccessKey{Owner: "alice", Unrestricted: true})
		fixture.RequireNoError(t, err)
		time.Sleep(fixture.MaxLostWrites)
		f.WaitForLogWrite()
		_, err = fixture.CallAdmin(f, 0, adminapi.RevokeKey, adminapi.KeyRequest{ID: key.ID})
		fixture.RequireNoError(t, err)
		f.LoseAndRecoverMetadata(f.ListNodes()...)
		if !f.Node(0).Control.Map().AccessKeys[key.ID].GetRevoked() {
			t.Errorf("key %s is not revoked after the recovery", key.ID)
		}
	})
}
