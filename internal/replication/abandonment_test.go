package replication_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/replication"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// continueFrom abandons the root group on nodeIDs, and creates its next incarnation on builderID from the rows of sourceID.
func (c *testCluster) continueFrom(sourceID, builderID uint32, nodeIDs []uint32) {
	for _, nodeID := range nodeIDs {
		requireNoError(c.t, c.Host(nodeID).AbandonReplicas(func(descriptor *replication.Descriptor) bool { return descriptor.GroupId == rootGroupID }))
	}
	view, err := c.Host(sourceID).ReadSurvivor(rootGroupID)
	requireNoError(c.t, err)
	defer view.Close()
	descriptor := view.Descriptor().CloneVT()
	for _, member := range descriptor.Replicas {
		member.StoreId = c.Host(member.NodeId).StoreID()
	}
	first := slices.IndexFunc(descriptor.Replicas, func(member *pb.Replica) bool { return member.NodeId == builderID })
	descriptor.Replicas = slices.Concat(descriptor.Replicas[first:], descriptor.Replicas[:first])
	replication.AssignIncarnation(descriptor, 1)
	requireNoError(c.t, c.Host(builderID).RestoreGroup(replication.RestoreSpec{
		Descriptor: descriptor,
		ScanRows: func(span replication.Span, set func(key, value []byte)) error {
			return view.ScanPortable(span, func(key, value []byte) error {
				set(key, value)
				return nil
			})
		},
		Finish: func(*replication.Batch) error { return nil },
	}))
}

// The copy has lost the writes of the new incarnation, which no operator has accepted.
func TestRestoredCopyOfAbandonedStoreIsRolledBack(t *testing.T) {
	for name, isRestarted := range map[string]bool{"same run": false, "later run": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
				c.put("key", "abandoned")
				c.requireConvergence(rootGroupID)
				requireNoError(t, c.Host(5).AbandonReplicas(func(*replication.Descriptor) bool { return true }))
				storeID, copies := c.Host(5).StoreID(), c.copyDisks(5)
				if isRestarted {
					c.Crash(5)
					c.Start(5)
				}
				c.continueFrom(1, 1, c.ListNodeIDs())
				c.put("key", "committed")
				c.requireConvergence(rootGroupID)
				time.Sleep(evidenceDelay)
				c.crashAndRestore(copies)
				for _, nodeIDs := range [][]uint32{{1, 2, 3, 4, 5}, {5}} {
					c.Crash(c.ListNodeIDs()...)
					c.Start(nodeIDs...)
					time.Sleep(evidenceDelay)
					if host := c.Host(5); host.StoreID() == storeID && host.Err() == nil {
						_, err := host.AttestStore()
						requireErrorIs(t, err, replication.ErrRolledBack)
					}
				}
				c.Start(c.ListNodeIDs()...)
				c.requireValue("key", "committed")
				c.requireConvergence(rootGroupID)
			})
		})
	}
}

func TestAcceptedLossContinuesWithoutASite(t *testing.T) {
	runCluster(t, clusterOptions{}, func(_ *testing.T, c *testCluster) {
		c.put("key", "committed")
		c.requireConvergence(rootGroupID)
		c.Crash(c.ListNodeIDs()...)
		c.Network.Isolate(listSiteNodes(2)...)
		c.Start(c.ListNodeIDs()...)
		c.requireNoLeader()
		c.continueFrom(2, 1, listNodesOfSites(0, 1))
		c.requireValue("key", "committed")
	})
}
