package replication_test

import (
	"testing"
	"time"

	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/replication"
)

// The fixture fails the test if two nodes lead one term.
func TestNewGroupElectsNoSecondLeaderOfItsFirstTerm(t *testing.T) {
	runCluster(t, clusterOptions{skipBootstrap: true}, func(t *testing.T, c *testCluster) {
		isolated := make(chan struct{})
		c.setFaultHook(func(_ uint32, point fault.Point) {
			if point == replication.PointSnapshotAfterInstall {
				<-isolated
			}
		})
		requireNoError(t, bootstrapWithValue(t.Context(), c.Host(1), "first"))
		time.Sleep(time.Second)
		c.Network.Isolate(1)
		close(isolated)
		time.Sleep(3 * time.Second)
		if term := c.getStatus(c.WaitForLeader(rootGroupID), rootGroupID).Term; term <= 2 {
			t.Errorf("the second leader has term %d, expected more than the first leader's term 2", term)
		}
		c.Network.Heal()
		c.requireConvergence(rootGroupID)
	})
}
