package recovery

import (
	"net/http"
	"strings"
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

func TestRepeatedWithdrawalFailsWhileARecoveryWouldUndoIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2, Settings: map[string]string{"allow_anonymous_reads": "true"}})
		f.PutRules("", "<Expiration><Days>1</Days></Expiration>")
		f.FailRecoveryExtentWrites()
		for attempt := range 2 {
			withdrawal := adminapi.Settings{Values: map[string]string{"Allow_Anonymous_Reads": "false"}}
			if _, err := fixture.CallAdmin(f, 0, adminapi.ChangeSettings, withdrawal); err == nil {
				t.Errorf("attempt %d at withdrawing anonymous reads has succeeded", attempt)
			}
			for _, subresource := range []string{"?lifecycle", "?replication"} {
				if response := f.SendRequest(0, http.MethodDelete, subresource, ""); response.Status != http.StatusInternalServerError || !strings.Contains(response.Body, "is in effect") {
					t.Errorf("attempt %d at DELETE %s returned %d %s, expected 500 for a change that is in effect", attempt, subresource, response.Status, response.Body)
				}
			}
			if response := f.SendRequest(0, http.MethodPut, "?notification", "<NotificationConfiguration/>"); response.Status != http.StatusInternalServerError {
				t.Errorf("attempt %d at removing the notification rules returned %d, expected 500", attempt, response.Status)
			}
		}
	})
}

func TestRecoveryKeepsTheRemovalOfLifecycleRulesFromJustBeforeTheLoss(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		f.PutRules("", "<Expiration><Days>1</Days></Expiration>")
		time.Sleep(fixture.MaxLostWrites)
		f.WaitForLogWrite()
		f.RequireSuccess(http.MethodDelete, "?lifecycle", "")
		f.LoseAndRecoverMetadata(f.ListNodes()...)
		if rules := f.Node(0).Control.Map().Buckets[f.BucketID].LifecycleRules; len(rules) > 0 {
			t.Errorf("the bucket has the rules %v after the recovery, expected none", rules)
		}
	})
}
