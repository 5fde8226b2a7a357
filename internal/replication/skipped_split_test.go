package replication_test

import (
	"testing"
	"time"
)

// A restarted store may be a copy from before it acknowledged entries of the child, so it is no fifth confirmed voter.
func TestChildFromSnapshotIsUnconfirmedOnStoreFromBeforeTheSplit(t *testing.T) {
	runCluster(t, clusterOptions{maxLogBytes: 1000}, func(t *testing.T, c *testCluster) {
		c.requireConvergence(rootGroupID)
		c.Crash(5)
		c.split(rootGroupID, makeChild(2, "m", 1))
		c.put("z", "child")
		c.putMany("a", 10, 500)
		time.Sleep(3 * time.Second)
		c.Crash(append(listSiteNodes(2), 4)...)
		c.Start(5)
		c.WaitUntil("node 5 has the child", func() bool {
			_, found := c.Host(5).Status(2)
			return found
		})
		time.Sleep(10 * time.Second)
		requireEqual(t, "IsConfirmed of the child", c.getStatus(5, 2).IsConfirmed, false)
	})
}
