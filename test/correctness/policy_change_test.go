package correctness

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
)

const denyingPolicy = `{"Statement":{"Effect":"Deny","Principal":"*","Action":"s3:GetObject","Resource":"*"}}`

// withdrawRights denies reads and revokes the sessions of one subject. It returns a check that a map has the revocation.
func (f *fixture) withdrawRights(nodeIndex int) (hasRevocation func(*cluster.Map) bool) {
	issuer := f.Node(nodeIndex).Control.Map().AccessKeys[f.RootKey.AccessKey]
	claims := &sessionpb.Claims{IssuerId: issuer.Id, IssuerVersion: issuer.ModifiedVersion, Subject: "ann"}
	hasRevocation = func(m *cluster.Map) bool {
		_, err := session.FindIssuer(m, claims)
		return err != nil
	}
	if hasRevocation(f.Node(nodeIndex).Control.Map()) {
		f.t.Fatal("the session is not valid before its revocation")
	}
	_, err := callAdmin(f, nodeIndex, adminapi.RevokeSessions, adminapi.SessionRequest{ID: issuer.Id, Subject: &claims.Subject})
	requireNoError(f.t, err)
	if actual := f.sendRequest(nodeIndex, http.MethodPut, "?policy", denyingPolicy); actual.status != http.StatusNoContent {
		f.t.Fatalf("PutBucketPolicy returned %+v", actual)
	}
	return hasRevocation
}

func TestPolicyChangesReachAGatewayThatIsCutOffFromControl(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 4})
		f.requireSuccess(http.MethodPut, "key", "content")
		time.Sleep(3 * time.Second)
		leaderIndex, _ := f.findLeader(node.ControlStoreDirectory)
		voters := f.listReplicaHolders(node.ControlStoreDirectory)
		gatewayIndex := slices.IndexFunc(f.ListNodes(), func(nodeIndex int) bool { return !slices.Contains(voters, nodeIndex) })
		f.Network.Partition(f.ListNodeIDs(gatewayIndex), f.ListNodeIDs(leaderIndex))
		hasRevocation := f.withdrawRights(leaderIndex)
		time.Sleep(30 * time.Second)
		if actual := f.sendRequest(gatewayIndex, http.MethodGet, "key", ""); actual.status == http.StatusOK || !hasRevocation(f.Node(gatewayIndex).Control.Map()) {
			t.Errorf("GET returned %d, or the session is still valid", actual.status)
		}
	})
}

func TestRecoveryKeepsAPolicyFromJustBeforeTheLoss(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		f.requireSuccess(http.MethodPut, "key", "content")
		time.Sleep(maxLostWrites)
		f.waitForLogWrite()
		hasRevocation := f.withdrawRights(0)
		f.loseAndRecoverMetadata(f.ListNodes()...)
		if actual := f.sendRequest(0, http.MethodGet, "key", ""); actual.status != http.StatusForbidden || !hasRevocation(f.Node(0).Control.Map()) {
			t.Errorf("GET returned %d, or the session is valid again", actual.status)
		}
	})
}
