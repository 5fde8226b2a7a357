package replication_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/replication"
)

const movingGroupID = 2

// listSecondCellNodes returns the voters of cell 1 in site.
func listSecondCellNodes(site uint32) []uint32 { return []uint32{site + 10, site + 13, site + 16} }

// runWithMovingGroup puts the root group in cell 1. All its stores but that of node 17 are also learners of
// movingGroupID, whose voters are cell 0. The move ends after finishMove.
func runWithMovingGroup(t *testing.T, test func(t *testing.T, c *testCluster, finishMove func())) {
	runCluster(t, clusterOptions{nodeCount: 18}, func(t *testing.T, c *testCluster) {
		c.put("key", "old")
		c.split(rootGroupID, makeChild(movingGroupID, "m", 0))
		c.setCell(rootGroupID, 1)
		c.requireConvergence(rootGroupID, movingGroupID)
		install := make(chan struct{})
		c.setFaultHook(func(nodeID uint32, point fault.Point) {
			if nodeID == 17 && point == replication.PointSnapshotBeforeInstall {
				<-install
			}
		})
		c.setCell(movingGroupID, 1)
		time.Sleep(evidenceDelay)
		requireEqual(t, "replicas of node 10", len(c.Host(10).ListReplicas()), 2)
		test(t, c, func() { close(install) })
	})
}

// All voters of the moving group agree with the copies, but none of them has a vote in the root group.
func TestVotersOfAnotherGroupProveNoReplica(t *testing.T) {
	runWithMovingGroup(t, func(_ *testing.T, c *testCluster, finishMove func()) {
		c.Crash(slices.Concat(listNodesOfSites(1, 2), listSecondCellNodes(2))...)
		finishMove()
		time.Sleep(evidenceDelay)
		copies := c.copyDisks(slices.Concat(listSiteNodes(0), listSecondCellNodes(0))...)
		c.put("key", "new")
		time.Sleep(evidenceDelay)
		c.crashAndRestore(copies)
		c.Start(slices.DeleteFunc(c.ListNodeIDs(), func(nodeID uint32) bool { return slices.Contains(listSecondCellNodes(1), nodeID) })...)
		c.requireNoLeader()
		c.Start(listSecondCellNodes(1)...)
		c.requireValue("key", "new")
	})
}

func TestGroupRestartsWithoutTheVotersOfAnotherGroup(t *testing.T) {
	runWithMovingGroup(t, func(_ *testing.T, c *testCluster, finishMove func()) {
		c.Crash(c.ListNodeIDs()[:9]...)
		finishMove()
		c.Crash(c.ListNodeIDs()...)
		c.Start(c.ListNodeIDs()[10:]...)
		c.requireValue("key", "old")
	})
}
