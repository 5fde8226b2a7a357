package membership

import (
	"testing"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/test/knownissue"
)

func TestStartingNodeRefusesAWithdrawnCertificate(t *testing.T) {
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: "the restarted node answered a removed node"})
	runFixture(t, func(f *fixture) {
		requireAdmin(f, adminapi.Remove, adminapi.RemoveRequest{Targets: []string{f.Config.Nodes[gatewayOnly].Name}})
		time.Sleep(propagationTime)
		f.Network.Partition(f.ListNodeIDs(storageOnly), f.ListNodeIDs(f.ListNodes()[:gatewayOnly]...))
		f.restartNode(storageOnly)
		time.Sleep(10 * time.Second)
		_, err := getCachedMapMethod.Call(f.ctx, f.Node(gatewayOnly).Transport, f.Config.Nodes[storageOnly].ID(), rpc.LaneMetadata, &controlpb.MapRequest{})
		if err == nil {
			f.t.Error("the restarted node answered a removed node")
		}
	})
}
