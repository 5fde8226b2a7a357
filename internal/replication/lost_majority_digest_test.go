package replication_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/replication"
)

func TestDivergedReplicaAsksForALostMajorityDigest(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		const divergedID = 5
		c.put("key", "a")
		c.requireConvergence(rootGroupID)
		requireNoError(t, c.Host(divergedID).InjectRowLoss(replication.Span{Start: makeRowKey("key"), End: makeRowKey("kez")}))
		c.moveLeader(rootGroupID, 1)
		report, err := c.Host(1).CheckConsistency(t.Context(), rootGroupID)
		c.Network.Isolate(divergedID)
		requireNoError(t, err)
		requireEqual(t, "diverged node count", len(report.DivergedNodeIDs), 1)
		time.Sleep(100 * time.Millisecond)
		c.Network.ResetConnections(divergedID)
		requireEqual(t, "marked replica count", c.sumMetric("diverged_replicas_total"), 0)
		c.Network.Heal()
		c.WaitUntil("the replica is marked", func() bool { return c.sumMetric("diverged_replicas_total") == 1 })
	})
}

func TestCheckWithoutAMajorityLeavesTheGroupDue(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		const period = 40 * time.Second
		var elapsedPeriods, checkCount atomic.Int64
		c.requireConvergence(rootGroupID)
		leader := c.Host(c.WaitForLeader(rootGroupID))
		go leader.RunConsistencyChecks(t.Context(), replication.ConsistencySchedule{
			GetPeriod: func() time.Duration { return period },
			Now:       func() time.Time { return time.Unix(1000, elapsedPeriods.Load()*int64(period)) },
			OnOutcome: func(string) { checkCount.Add(1) },
		})
		time.Sleep(period / 3)
		// The request commits after one round trip, and the digests of other sites arrive after two.
		ctx, cancel := context.WithTimeout(t.Context(), 3*siteRoundTrip/2)
		defer cancel()
		if _, err := leader.CheckConsistency(ctx, rootGroupID); err == nil {
			t.Fatal("the interrupted check has a result")
		}
		elapsedPeriods.Add(1)
		time.Sleep(period)
		requireEqual(t, "scheduled check count", checkCount.Load(), 1)
	})
}
