package replication_test

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/replication/replicationtest"
)

func bootstrapWithValue(ctx context.Context, host *replication.Host, value string) error {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	return host.Bootstrap(ctx, replication.BootstrapSpec{
		GroupID: rootGroupID, Members: replicationtest.MakeMembers(1),
		WriteInitialRows: func(batch *replication.Batch) error {
			batch.Set(makeRowKey("origin"), []byte(value))
			return nil
		},
	})
}

func TestBootstrapWaitsForAllMembers(t *testing.T) {
	runCluster(t, clusterOptions{skipBootstrap: true}, func(t *testing.T, c *testCluster) {
		c.Stop(9)
		requireNoError(t, bootstrapWithValue(t.Context(), c.Host(2), "not the coordinator"))
		requireErrorIs(t, bootstrapWithValue(t.Context(), c.Host(1), "too early"), context.DeadlineExceeded)
		requireEqual(t, "replica count", len(c.Host(1).ListReplicas())+len(c.Host(2).ListReplicas()), 0)
		c.Start(9)
		requireNoError(t, bootstrapWithValue(t.Context(), c.Host(1), "first"))
		requireWithin(t, time.Second, func() { c.requireValue("origin", "first") })
		requireNoError(t, bootstrapWithValue(t.Context(), c.Host(1), "second"))
		c.requireConvergence(rootGroupID)
		c.requireValue("origin", "first")
	})
}

// Replicas in an earlier term could elect a second leader for firstLeaderTerm.
func TestSnapshotOfANewGroupStartsInTheFirstLeadersTerm(t *testing.T) {
	runCluster(t, clusterOptions{skipBootstrap: true}, func(t *testing.T, c *testCluster) {
		requireNoError(t, bootstrapWithValue(t.Context(), c.Host(1), "first"))
		for range 2000 {
			time.Sleep(500 * time.Microsecond)
			for _, status := range c.Host(9).ListReplicas() {
				if status.Term == 1 {
					t.Fatal("the replica is in term 1, expected the first leader's term 2")
				}
			}
		}
		requireEqual(t, "replica count", len(c.Host(9).ListReplicas()), 1)
		c.requireConvergence(rootGroupID)
	})
}

func TestBootstrapCompletesAfterCoordinatorCrash(t *testing.T) {
	runCluster(t, clusterOptions{skipBootstrap: true}, func(t *testing.T, c *testCluster) {
		requireNoError(t, bootstrapWithValue(t.Context(), c.Host(1), "first"))
		c.Crash(1)
		c.Start(1)
		requireNoError(t, bootstrapWithValue(t.Context(), c.Host(1), "second"))
		c.requireValue("origin", "first")
		c.requireConvergence(rootGroupID)
	})
}

func TestWipedCoordinatorDoesNotBootstrapAgain(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.put("origin", "first")
		oldStoreID := c.Host(1).StoreID()
		c.ReplaceDisk(1, vfs.NewCrashableMem())
		c.Network.Isolate(1)
		c.Start(1)
		requireErrorIs(t, bootstrapWithValue(t.Context(), c.Host(1), "second"), context.DeadlineExceeded)
		c.Network.Heal()
		requireNoError(t, bootstrapWithValue(t.Context(), c.Host(1), "second"))
		c.requireConvergence(rootGroupID)
		c.requireValue("origin", "first")
		for _, member := range c.getStatus(1, rootGroupID).Descriptor.Replicas {
			if member.StoreId == oldStoreID || member.ReplicaId == 1 {
				t.Fatalf("the wiped store's identity is still a member: %v", member)
			}
		}
	})
}

func TestGroupThatMovedAwayIsNotBootstrappedAgain(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 18}, func(t *testing.T, c *testCluster) {
		c.setCell(rootGroupID, 1)
		c.requireConvergence(rootGroupID)
		c.ReplaceDisk(1, vfs.NewCrashableMem())
		c.Start(1)
		requireNoError(t, bootstrapWithValue(t.Context(), c.Host(1), "second"))
		requireEqual(t, "replica count", len(c.Host(1).ListReplicas()), 0)
	})
}
