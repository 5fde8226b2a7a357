package node_test

import (
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/testcluster"
)

func TestVoterWithAFullIndexDriveIsReplacedByASpareWithSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const voterIndex, spareIndex = 3, 9
		var isFull [12]atomic.Bool
		c := testcluster.New(t, testcluster.Options{NodesPerSite: 4, DrivesPerNode: 1, Log: io.Discard, ModifyEnvironment: func(nodeIndex int, environment *node.Environment) {
			environment.IndexFS = fillableFS{environment.IndexFS, &isFull[nodeIndex]}
		}})
		requireMember := func(expectedIndex, otherIndex int) {
			t.Helper()
			nodeIDs := c.ListNodeIDs(expectedIndex, otherIndex)
			for _, host := range []*replication.Host{c.Node(0).IndexServer().Host(), c.Node(0).ControlServer().Host()} {
				descriptor := host.ListReplicas()[0].Descriptor
				if voterIDs := descriptor.VoterNodeIDs(); descriptor.IsChangingMembership() || !slices.Contains(voterIDs, nodeIDs[0]) {
					t.Fatalf("the replicas are %v, expected a voter on node %d and none on node %d", descriptor.Replicas, nodeIDs[0], nodeIDs[1])
				}
			}
		}
		isFull[voterIndex].Store(true)
		isFull[spareIndex].Store(true)
		time.Sleep(70 * time.Second)
		requireMember(voterIndex, spareIndex)
		isFull[spareIndex].Store(false)
		time.Sleep(15 * time.Second)
		requireMember(spareIndex, voterIndex)
	})
}
