package server

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/release"
)

// A seal is recorded once, so a shorter one would lose the extent's last stripes.
func TestSealThatIsDamagedInTheLeaderIsRepeated(t *testing.T) {
	runCluster(t, testOptions{}, func(t *testing.T, c *testCluster) {
		c.waitForAllMaps("checksums of commands", func(m *cluster.Map) bool { return m.Supports(release.CommandChecksums) })
		node := c.nodes[1]
		row := c.allocate(node, 1)[0]
		var isDamaged atomic.Bool
		handleOnLeader(c.nodes[c.findLeader(node)].server, control.ExecuteMethod, func(l *leader, ctx context.Context, command *controlpb.Command) (*controlpb.Result, error) {
			if seal := command.GetSeal(); seal != nil && !isDamaged.Swap(true) {
				seal.BlockCount ^= 64
			}
			return l.executeRequest(ctx, command)
		})
		geometry := erasure.DefaultGeometry(len(node.Map().Groups[cluster.ExtentGroupID(row.Id)].DriveIds))
		sealed, err := node.SealExtent(t.Context(), cluster.Seal{ExtentID: row.Id, Geometry: uint32(geometry), BlockCount: 100})
		c.check(err)
		if sealed.BlockCount != 100 || !isDamaged.Load() {
			t.Errorf("the seal has %d blocks and isDamaged is %v, expected 100 and true", sealed.BlockCount, isDamaged.Load())
		}
	})
}
