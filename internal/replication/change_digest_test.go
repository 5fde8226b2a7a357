package replication_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/replication"
)

func TestConsistencyCheckFindsAnOverwrittenDivergence(t *testing.T) {
	const divergedNodeID = 5
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		requireNoError(t, c.Host(1).CommitMarker(t.Context(), rootGroupID, []byte("marker")))
		c.put("key", "a")
		c.requireConvergence(rootGroupID)
		requireNoError(t, c.Host(divergedNodeID).InjectRowLoss(replication.Span{Start: makeRowKey("key"), End: makeRowKey("kez")}))
		_, err := proposeCommand(t.Context(), c.Host(1), rootGroupID, "key+b")
		requireNoError(t, err)
		c.put("key", "overwritten")
		c.Crash(divergedNodeID)
		c.Start(divergedNodeID)
		time.Sleep(3 * time.Second)
		report, err := c.Host(1).CheckConsistency(t.Context(), rootGroupID)
		requireNoError(t, err)
		requireEqual(t, "diverged nodes", fmt.Sprint(report.DivergedNodeIDs), fmt.Sprint([]uint32{divergedNodeID}))
		time.Sleep(3 * time.Second)
		c.requireConvergence(rootGroupID)
	})
}

func TestChangeDigestContinuesThroughRestartsSnapshotsAndSplits(t *testing.T) {
	const childGroupID = 2
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		initial, _ := c.Host(1).LatestChangeDigest(rootGroupID)
		c.put("before", "marker")
		changed, _ := c.Host(1).LatestChangeDigest(rootGroupID)
		requireEqual(t, "the chain precedes the first marker", initial.Value != 0 && changed.Value != initial.Value, true)
		requireNoError(t, c.Host(1).CommitMarker(t.Context(), rootGroupID, []byte("marker")))
		c.putMany("a", 5, 10)
		expected, _ := c.Host(1).LatestChangeDigest(rootGroupID)
		c.Crash(2)
		c.ReplaceDisk(3, vfs.NewCrashableMem())
		requireNoError(t, c.Host(1).CommitMarker(t.Context(), rootGroupID, []byte("marker")))
		c.split(rootGroupID, makeChild(childGroupID, "m", 1))
		c.Start(2, 3)
		c.requireConvergence(rootGroupID, childGroupID)
		c.put("a", "later")
		c.requireConvergence(rootGroupID)
		for _, nodeID := range c.ListNodeIDs() {
			child, _ := c.Host(nodeID).LatestChangeDigest(childGroupID)
			parent, _ := c.Host(nodeID).LatestChangeDigest(rootGroupID)
			if expected.Value == 0 || child.Value != expected.Value || parent.Value == expected.Value {
				t.Errorf("node %d has the digests %+v of the unchanged child and %+v of the changed parent, after %+v", nodeID, child, parent, expected)
			}
		}
		earlier, _ := c.Host(1).FindChangeDigest(rootGroupID, expected.Index+1)
		requireEqual(t, "digest at the second marker", earlier, expected.Value)
	})
}
