package recovery

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// The nine voters of the cell are stopped with intact stores. Each site has two spare index nodes.
func TestRecoveryRefusesACellWhoseVotersAreOnlyStopped(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.NewWithRoles(t, fixture.RolesWithoutIndex, fixture.RolesWithoutIndex, fixture.RolesWithoutIndex, fixture.IndexRole, fixture.IndexRole, fixture.IndexRole, fixture.IndexRole, fixture.IndexRole)
		time.Sleep(fixture.MaxLostWrites)
		voters := f.ListReplicaHolders(node.IndexStoreDirectory)
		f.WaitForLogWrite()
		keys := f.PutObjects(0, "photo", 5)
		f.Kill(voters...)
		time.Sleep(40 * time.Second) // It exceeds voter_replacement_delay.
		if report, err := f.RecoverMetadata(); err == nil {
			t.Errorf("recovered %+v although %d intact voters are only stopped, expected a refusal", report.Index, len(voters))
		}
		f.Start(voters...)
		time.Sleep(30 * time.Second)
		if result := f.ReadObjects(0, keys); result.IntactCount != len(keys) {
			t.Errorf("reading %d acknowledged objects gave %+v; %d stores still have the original range",
				len(keys), result, len(f.ListReplicaHolders(node.IndexStoreDirectory)))
		}
	})
}

// The command cannot tell whether the nine silent voters still serve a gateway that reaches no other node.
func TestRecoveryNamesAGatewayThatIsCutOffWithTheLostVoters(t *testing.T) {
	t.Parallel()
	for name, isGatewaySilent := range map[string]bool{"silent": true, "without control": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := fixture.NewWithRoles(t, fixture.RolesWithoutIndex, fixture.RolesWithoutIndex, fixture.RolesWithoutIndex, fixture.GatewayRole, fixture.IndexRole, fixture.IndexRole, fixture.IndexRole, fixture.IndexRole, fixture.IndexRole)
				const gatewayIndex = 9
				keys := f.PutObjects(gatewayIndex, "photo", 2)
				time.Sleep(fixture.MaxLostWrites)
				voters := f.ListReplicaHolders(node.IndexStoreDirectory)
				isolated := append([]int{gatewayIndex}, voters...)
				others := f.ListNodeIDs(slices.DeleteFunc(f.ListNodes(), func(nodeIndex int) bool { return slices.Contains(isolated, nodeIndex) })...)
				f.Network.Partition(f.ListNodeIDs(isolated...), others)
				f.Kill(voters...)
				if isGatewaySilent {
					f.Network.Pause(f.ListNodeIDs(gatewayIndex)[0])
				}
				time.Sleep(40 * time.Second)
				client := f.NewRecoveryClient()
				defer client.Close()
				report, err := client.Recover(t.Context(), f.ListNodeNames(voters...)...)
				if err == nil || !strings.Contains(err.Error(), "the gateways "+f.Config.Nodes[gatewayIndex].Name) || isGatewaySilent && report.Index != nil {
					t.Fatalf("the recovery gave %+v and error %v, expected a refusal that names the gateway", report.Index, err)
				}
				f.Network.Resume(f.ListNodeIDs(gatewayIndex)[0])
				f.Kill(gatewayIndex)
				_, err = client.Recover(t.Context(), f.ListNodeNames(isolated...)...)
				fixture.RequireNoError(t, err)
				f.RequireKeys(0, keys, nil)
			})
		})
	}
}
