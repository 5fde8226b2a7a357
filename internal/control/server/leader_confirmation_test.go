package server

import (
	"testing"
	"time"

	"github.com/tristore/tristore/internal/control"
)

// A leader whose event loop is blocked never learns that it was deposed, and still receives calls.
func TestNodesLeaveALeaderWhoseEventLoopIsBlocked(t *testing.T) {
	runCluster(t, testOptions{}, func(t *testing.T, c *testCluster) {
		time.Sleep(5 * time.Second)
		blockedID := c.findLeader(c.nodes[1])
		unblocked := make(chan struct{})
		defer close(unblocked)
		c.nodes[blockedID].server.Host().ReadIndexAsync(control.GroupID, func(error) { <-unblocked })
		for range 150 {
			time.Sleep(100 * time.Millisecond)
			for nodeID, node := range c.nodes[blockedID%3+1].Map().Nodes {
				if node.Down && nodeID != blockedID {
					t.Fatalf("the running node %d is marked down", nodeID)
				}
			}
		}
		for nodeID, node := range c.nodes {
			if leaderID := node.PresumedLeaderID(); leaderID == blockedID || node.HeartbeatError() != nil {
				t.Errorf("node %d has leader %d and heartbeat error %v, expected another leader and no error", nodeID, leaderID, node.HeartbeatError())
			}
		}
	})
}
