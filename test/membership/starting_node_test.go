package membership

import (
	"testing"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/rpc"
)

func TestStartingNodeRefusesAWithdrawnCertificate(t *testing.T) {
	runFixture(t, func(f *fixture) {
		removal := adminapi.RemoveRequest{Targets: []string{f.Config.Nodes[gatewayOnly].Name}}
		requireAdmin(f, adminapi.Remove, removal)
		time.Sleep(propagationTime)
		f.Network.Partition(f.ListNodeIDs(storageOnly, indexOnly), f.ListNodeIDs(f.ListNodes()[:gatewayOnly]...))
		f.restartNode(storageOnly)
		f.restartNode(indexOnly)
		time.Sleep(10 * time.Second)
		readMap := func(callerIndex, nodeIndex int) error {
			_, err := getCachedMapMethod.Call(f.ctx, f.Node(callerIndex).Transport, f.Config.Nodes[nodeIndex].ID(), rpc.LaneMetadata, &controlpb.MapRequest{})
			return err
		}
		for _, nodeIndex := range []int{storageOnly, indexOnly} {
			f.expectError("the removed node's call to a restarted node", readMap(gatewayOnly, nodeIndex), control.ErrWithdrawn)
		}
		f.requireNoError(readMap(indexOnly, storageOnly))

		// The first map replaces the stored withdrawals.
		requireAdmin(f, adminapi.Activate, adminapi.ActivateRequest{Targets: removal.Targets, RestoreCertificate: true})
		f.Network.Heal()
		time.Sleep(10 * time.Second)
		f.requireNoError(readMap(gatewayOnly, storageOnly))
	})
}
