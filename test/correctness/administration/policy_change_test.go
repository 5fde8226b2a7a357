package administration

import (
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/session"
	"github.com/tristore/tristore/internal/session/sessionpb"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

const denyingPolicy = `{"Statement":{"Effect":"Deny","Principal":"*","Action":"s3:GetObject","Resource":"*"}}`

// withdrawRights denies reads and revokes the sessions of one subject. It returns a check that a map has the revocation.
func withdrawRights(f *fixture.Fixture, nodeIndex int) (hasRevocation func(*cluster.Map) bool) {
	issuer := f.Node(nodeIndex).Control.Map().AccessKeys[f.RootKey.AccessKey]
	claims := &sessionpb.Claims{IssuerId: issuer.Id, IssuerVersion: issuer.ModifiedVersion, Subject: "ann"}
	hasRevocation = func(m *cluster.Map) bool {
		_, err := session.FindIssuer(m, claims)
		return err != nil
	}
	if hasRevocation(f.Node(nodeIndex).Control.Map()) {
		f.T.Fatal("the session is not valid before its revocation")
	}
	_, err := fixture.CallAdmin(f, nodeIndex, adminapi.RevokeSessions, adminapi.SessionRequest{ID: issuer.Id, Subject: &claims.Subject})
	fixture.RequireNoError(f.T, err)
	if actual := f.SendRequest(nodeIndex, http.MethodPut, "?policy", denyingPolicy); actual.Status != http.StatusNoContent {
		f.T.Fatalf("PutBucketPolicy returned %+v", actual)
	}
	return hasRevocation
}

func TestPolicyChangesReachAGatewayThatIsCutOffFromControl(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 4})
		f.RequireSuccess(http.MethodPut, "key", "content")
		time.Sleep(3 * time.Second)
		leaderIndex, _ := f.FindLeader(node.ControlStoreDirectory)
		voters := f.ListReplicaHolders(node.ControlStoreDirectory)
		gatewayIndex := slices.IndexFunc(f.ListNodes(), func(nodeIndex int) bool { return !slices.Contains(voters, nodeIndex) })
		f.Network.Partition(f.ListNodeIDs(gatewayIndex), f.ListNodeIDs(leaderIndex))
		hasRevocation := withdrawRights(f, leaderIndex)
		time.Sleep(30 * time.Second)
		if actual := f.SendRequest(gatewayIndex, http.MethodGet, "key", ""); actual.Status == http.StatusOK || !hasRevocation(f.Node(gatewayIndex).Control.Map()) {
			t.Errorf("GET returned %d, or the session is still valid", actual.Status)
		}
	})
}

func TestRecoveryKeepsAPolicyFromJustBeforeTheLoss(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		f.RequireSuccess(http.MethodPut, "key", "content")
		time.Sleep(fixture.MaxLostWrites)
		f.WaitForLogWrite()
		hasRevocation := withdrawRights(f, 0)
		f.LoseAndRecoverMetadata(f.ListNodes()...)
		if actual := f.SendRequest(0, http.MethodGet, "key", ""); actual.Status != http.StatusForbidden || !hasRevocation(f.Node(0).Control.Map()) {
			t.Errorf("GET returned %d, or the session is valid again", actual.Status)
		}
	})
}
