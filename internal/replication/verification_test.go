package replication_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tristore/tristore/internal/pebblestore"
	"github.com/tristore/tristore/internal/replication"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// editStore changes the database of a stopped node without an entry in its ledger.
func (c *testCluster) editStore(nodeID uint32, edit func(*pebble.DB) error) {
	config := replication.Config{FS: c.Disk(nodeID), CacheBytes: 1 << 20, MemTableBytes: 1 << 20}
	database, err := pebble.Open(databaseDirectory, replication.MakeDatabaseOptions(config))
	requireNoError(c.t, err)
	requireNoError(c.t, errors.Join(edit(database), database.Close()))
}

// setHistoryDigests stops the nodes and overwrites their stored digests. With 0, it also removes the
// other keys that a release before 0.3.0 lacks.
func (c *testCluster) setHistoryDigests(digest uint64, nodeIDs ...uint32) {
	c.Stop(nodeIDs...)
	for _, nodeID := range nodeIDs {
		c.editStore(nodeID, func(database *pebble.DB) error {
			states, err := database.NewIter(&pebble.IterOptions{LowerBound: []byte{3}, UpperBound: []byte{4}})
			requireNoError(c.t, err)
			for states.First(); states.Valid(); states.Next() {
				switch suffix := states.Key()[len(states.Key())-1]; {
				case suffix == 'a' || suffix == 't':
					position := &pb.LogPosition{}
					requireNoError(c.t, position.UnmarshalVT(states.Value()))
					position.HistoryDigest = digest
					value, err := position.MarshalVT()
					requireNoError(c.t, errors.Join(err, database.Set(states.Key(), value, nil)))
				case suffix == 'c' && digest == 0:
					requireNoError(c.t, database.Delete(states.Key(), nil))
				}
			}
			if digest == 0 {
				requireNoError(c.t, database.DeleteRange([]byte{0}, []byte{pebblestore.MinKeyByte}, nil))
			}
			return states.Close()
		})
	}
}

func (c *testCluster) deleteRow(key string, nodeIDs ...uint32) {
	for _, nodeID := range nodeIDs {
		c.editStore(nodeID, func(database *pebble.DB) error { return database.Delete(makeRowKey(key), nil) })
	}
}

func (c *testCluster) requireUnverified(groupID uint64, nodeIDs ...uint32) {
	c.t.Helper()
	for _, nodeID := range nodeIDs {
		status, found := c.Host(nodeID).Status(groupID)
		view, err := c.Host(nodeID).ReadLocal(groupID)
		if err == nil {
			view.Close()
		}
		if !found || status.IsVerified || err == nil {
			c.t.Fatalf("group %d on node %d: found %t, verified %t, read error %v; expected an unverified replica",
				groupID, nodeID, found, status.IsVerified, err)
		}
	}
}

func (c *testCluster) waitUntilVerified(groupID uint64, nodeIDs ...uint32) {
	c.t.Helper()
	for _, nodeID := range nodeIDs {
		c.WaitUntil(fmt.Sprintf("group %d is verified on node %d", groupID, nodeID), func() bool { return c.getStatus(nodeID, groupID).IsVerified })
	}
}

func TestRestartedReplicaAndItsChildrenServeNoViewUntilMajorityAgrees(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		// Node 5 hears six voters, but only three of them have its history.
		c.setHistoryDigests(7, 2, 3, 4, 5)
		c.Network.Partition([]uint32{2, 3, 4, 5}, []uint32{8, 9})
		c.startProved(2, 3, 4, 5)
		c.put("key", "a")
		c.split(rootGroupID, makeChild(2, "m", 0))
		time.Sleep(3 * time.Second)
		c.requireUnverified(rootGroupID, 5)
		c.requireUnverified(2, 5)
	})
}

func TestReplicasWithAnotherHistoryServeNothingAndKeepTheirRows(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.put("key", "a")
		c.Stop(c.ListNodeIDs()...)
		c.setHistoryDigests(7, 2, 3)
		c.deleteRow("key", 2, 3)
		c.startProved(1, 2, 3, 4, 5, 6)
		firstLeader := c.WaitForLeader(rootGroupID)
		c.WaitUntil("the unverified leader hands off", func() bool { return c.WaitForLeader(rootGroupID) != firstLeader })
		c.requireUnverified(rootGroupID, 1, 2, 3, 4, 5, 6)
		c.Start(7, 8, 9)
		c.requireValue("key", "a")
		c.WaitUntil("both replicas are contradicted", func() bool {
			return c.getStatus(2, rootGroupID).IsContradicted && c.getStatus(3, rootGroupID).IsContradicted
		})
		c.requireUnverified(rootGroupID, 2, 3)
	})
}

// No entry can commit before the snapshots, so a verification through the log would never end.
func TestPowerLossWithSiteDownRecoversWhenMostSurvivorsNeedSnapshots(t *testing.T) {
	runCluster(t, clusterOptions{maxLogBytes: 10_000}, func(t *testing.T, c *testCluster) {
		c.Crash(3, 6, 8, 9)
		c.put("key", "a")
		c.putMany("filler", 10, 5000)
		c.Crash(c.ListNodeIDs()...)
		c.startProved(2, 3, 5, 6, 8, 9)
		c.requireValue("key", "a")
		c.waitUntilVerified(rootGroupID, 2, 3, 5, 6, 8, 9)
	})
}

func TestRowsDamagedBeforeUpgradeAreNeverServedOrCopied(t *testing.T) {
	runCluster(t, clusterOptions{maxLogBytes: 10_000}, func(t *testing.T, c *testCluster) {
		c.Stop(9) // It will need a snapshot.
		c.put("key", "a")
		c.putMany("filler", 10, 5000)
		time.Sleep(time.Second)
		c.setHistoryDigests(0, c.ListNodeIDs()...)
		c.deleteRow("key", 2, 3)
		c.Start(c.ListNodeIDs()...)
		requireEqual(t, "first leader", c.WaitForLeader(rootGroupID), 2)
		c.retryOnOwners("key", func(ctx context.Context, host *replication.Host, groupID uint64) error {
			value, err := proposeCommand(ctx, host, groupID, "key+")
			if err == nil {
				requireEqual(t, "result", value, "a")
			}
			return err
		})
		c.waitUntilVerified(rootGroupID, c.ListNodeIDs()...)
		c.requireConvergence(rootGroupID)
		requireEqual(t, "diverged replica count", c.sumMetric("diverged_replicas_total"), 2)

		// Five replicas elect no leader, so they must be verified without a second comparison.
		c.Stop(c.ListNodeIDs()...)
		c.Start(1, 2, 4, 5, 9)
		c.waitUntilVerified(rootGroupID, 1, 2, 4, 5, 9)
	})
}

func TestChildOfUncomparedReplicaIsCompared(t *testing.T) {
	t.Run("peers have the result of the parent", func(t *testing.T) { checkChildOfUncomparedReplica(t) })
	t.Run("peers have restarted", func(t *testing.T) { checkChildOfUncomparedReplica(t, 1, 2, 3, 4, 6, 7, 8, 9) })
}

func checkChildOfUncomparedReplica(t *testing.T, restartedNodeIDs ...uint32) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.put("z", "a")
		time.Sleep(time.Second)
		c.setHistoryDigests(0, c.ListNodeIDs()...)
		c.deleteRow("z", 5)
		c.Start(1, 2, 3, 4, 6, 7, 8, 9)
		c.requireValue("z", "a")
		c.split(rootGroupID, makeChild(2, "m", 0))
		c.Stop(restartedNodeIDs...)
		c.Start(restartedNodeIDs...)
		c.Start(5)
		c.moveLeader(2, 5)
		c.requireValue("z", "a")
		c.waitUntilVerified(2, 5)
		c.requireConvergence(rootGroupID, 2)
	})
}

func TestMajorityDigestReachesChildThatSplitOffDuringCheck(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.put("z", "a")
		c.requireConvergence(rootGroupID)
		c.Stop(5)
		c.deleteRow("z", 5)
		c.Start(5)
		time.Sleep(2 * time.Second)
		c.Network.Isolate(9) // The check waits for its result.
		var checkError error
		checkEnded := make(chan struct{})
		go func() {
			_, checkError = c.Host(1).CheckConsistency(t.Context(), rootGroupID)
			close(checkEnded)
		}()
		time.Sleep(500 * time.Millisecond)
		c.split(rootGroupID, makeChild(2, "m", 0))
		<-checkEnded
		requireNoError(t, checkError)
		c.WaitUntil("both replicas are marked", func() bool { return c.sumMetric("diverged_replicas_total", 5) == 2 })
		c.moveLeader(2, 5)
		c.requireValue("z", "a")
	})
}
