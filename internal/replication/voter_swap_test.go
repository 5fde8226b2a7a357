package replication_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The incoming half then has five live voters, of which three are new.
func TestLeaderFailsJustAfterASwapWhileASiteIsDown(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 18}, func(_ *testing.T, c *testCluster) {
		c.requireConvergence(rootGroupID)
		c.Crash(3, 6, 9)
		c.setDesiredVoters(1, 11, 3, 4, 14, 6, 7, 17, 9)
		c.WaitUntil("node 11 votes", func() bool { return slices.Contains(c.getStatus(1, rootGroupID).Descriptor.VoterNodeIDs(), 11) })
		c.Crash(1)
		c.put("key", "a")
	})
}

func TestFullLearnerDoesNotBlockTheReplacementOfADeadVoter(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 11}, func(_ *testing.T, c *testCluster) {
		c.Disk(10).TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 1 << 30})
		c.WaitUntil("space is low", c.Host(10).IsSpaceLow)
		c.put("key", "a")
		c.Crash(4, 5)
		c.setDesiredVoters(1, 2, 3, 10, 11, 6, 7, 8, 9)
		time.Sleep(10 * time.Second)
		c.Crash(listSiteNodes(2)...)
		c.requireValue("key", "a")
	})
}
