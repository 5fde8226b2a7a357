package membership

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/testcluster"
)

func TestRemovalOfTheServingNodeGoesToAnotherNode(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, ctx: t.Context()}
		f.Cluster = testcluster.New(t, testcluster.Options{Seed: 1, NodesPerSite: 4, DrivesPerNode: 2, LogLevel: slog.LevelWarn})
		const removed = 11
		member := &f.Config.Nodes[removed]
		targets := []string{member.Name}
		_, err := adminapi.Drain.Call(f.ctx, f.NewAdminClient(0), adminapi.DrainRequest{Targets: targets})
		f.requireNoError(err)
		time.Sleep(2 * time.Minute)
		_, err = adminapi.Remove.Call(f.ctx, f.NewAdminClient(removed), adminapi.RemoveRequest{Targets: targets})
		time.Sleep(propagationTime)
		if state := f.Node(0).Control.Map().Nodes[member.ID()].State; state == clusterpb.Node_REMOVED || err == nil || !strings.Contains(err.Error(), "another node") {
			t.Fatalf("the node has state %v after the error %v, expected a refusal that names the remedy", state, err)
		}
		_, err = adminapi.Remove.Call(f.ctx, f.NewAdminClient(removed, 0), adminapi.RemoveRequest{Targets: targets})
		f.requireNoError(err)
	})
}
