package replicas

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/testcluster"
)

// The spare's snapshots are delayed, as those of a large store are.
func TestVoterThatReturnsDuringItsReplacementKeepsItsStore(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const voterIndex = 4
		var isDelaying atomic.Bool
		c := testcluster.New(t, testcluster.Options{
			Settings: map[string]string{"node_down_timeout": "3s", "voter_replacement_delay": "400ms"},
			Hook: func(_ context.Context, _ int, point fault.Point) {
				for point == replication.PointSnapshotBeforeInstall && isDelaying.Load() {
					time.Sleep(100 * time.Millisecond)
				}
			},
		})
		defer isDelaying.Store(false)
		voterID := c.Config.Nodes[voterIndex].ID()
		waitForMembership := func(expected bool) {
			c.WaitUntil(func() error {
				if nodeIDs := c.Node(0).Control.Map().Cells[1].NodeIds; slices.Contains(nodeIDs, voterID) != expected {
					return fmt.Errorf("the cell has the nodes %v", nodeIDs)
				}
				return nil
			})
		}
		findReplicaID := func() uint64 {
			descriptor := c.Node(0).IndexServer().Host().ListReplicas()[0].Descriptor
			for _, member := range descriptor.Replicas {
				if member.NodeId == voterID && !descriptor.IsChangingMembership() {
					return member.ReplicaId
				}
			}
			return 0
		}
		waitForMembership(true)
		replicaID := findReplicaID()
		isDelaying.Store(true)
		c.Kill(voterIndex)
		waitForMembership(false)
		time.Sleep(3 * time.Second)
		c.Start(voterIndex)
		waitForMembership(true)
		time.Sleep(3 * time.Second)
		isDelaying.Store(false)
		time.Sleep(3 * time.Second)
		if actual := findReplicaID(); actual != replicaID || actual == 0 {
			t.Errorf("the voter has replica %d, expected %d", actual, replicaID)
		}
	})
}
