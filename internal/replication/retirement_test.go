package replication_test

import (
	"testing"

	"github.com/tristore/tristore/internal/replication"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// makeRemoval returns a descriptor in which an absent store has replaced the subject.
func (s *scriptedPeers) makeRemoval() *replication.Descriptor {
	removal := s.descriptor.CloneVT()
	removal.Generation += 3
	removal.Replicas[subjectNodeID-1] = &pb.Replica{ReplicaId: removal.NextReplicaId, NodeId: 12, StoreId: 12, Site: 2}
	removal.NextReplicaId++
	return removal
}

func (s *scriptedPeers) claimRows(descriptor *replication.Descriptor, isVerified bool, nodeIDs ...uint32) {
	s.send(&pb.Message{Kind: pb.MessageKind_KIND_SUCCESSOR_RESPONSE, GroupDescriptor: descriptor, Reject: !isVerified}, nodeIDs...)
}

func splitDescriptor(descriptor *replication.Descriptor) (parent, child *replication.Descriptor) {
	parent = descriptor.CloneVT()
	parent.Generation++
	child = parent.CloneVT()
	parent.EndKey = []byte("m")
	child.GroupId = 2
	child.StartKey = parent.EndKey
	return parent, child
}

func TestRemovedReplicaKeepsRowsUntilQuorumOfSuccessorsHoldsThem(t *testing.T) {
	for name, test := range map[string]struct {
		respond              func(peers *scriptedPeers, removal *replication.Descriptor)
		expectedReplicaCount int
	}{
		"no answer": {func(*scriptedPeers, *replication.Descriptor) {}, 1},
		"four holders": {func(peers *scriptedPeers, removal *replication.Descriptor) {
			peers.claimRows(removal, true, 1, 2, 3, 4, 4)
		}, 1},
		"unverified holders": {func(peers *scriptedPeers, removal *replication.Descriptor) {
			peers.claimRows(removal, false, 1, 2, 3, 4, 5, 6, 7, 8)
		}, 1},
		"holders that have not applied the removal": {func(peers *scriptedPeers, removal *replication.Descriptor) {
			removal.Generation--
			peers.claimRows(removal, true, 1, 2, 3, 4, 5, 6, 7, 8)
		}, 1},
		"five holders": {func(peers *scriptedPeers, removal *replication.Descriptor) {
			peers.claimRows(removal, true, 1, 2, 3, 4, 5)
		}, 0},
		"holders of the parent of a split": {func(peers *scriptedPeers, removal *replication.Descriptor) {
			parent, _ := splitDescriptor(removal)
			peers.claimRows(parent, true, 1, 2, 3, 4, 5, 6, 7, 8)
		}, 1},
		"unverified holders of a child that includes the subject": {func(peers *scriptedPeers, removal *replication.Descriptor) {
			parent, _ := splitDescriptor(removal)
			_, child := splitDescriptor(peers.descriptor)
			peers.claimRows(parent, true, 1, 2, 3, 4, 5)
			peers.claimRows(child, false, 4, 5, 6, 7, 8)
		}, 1},
		"holders of the parent and the child": {func(peers *scriptedPeers, removal *replication.Descriptor) {
			parent, child := splitDescriptor(removal)
			peers.claimRows(parent, true, 1, 2, 3, 4, 5)
			peers.claimRows(child, true, 4, 5, 6, 7, 8)
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
				c.put("key", "a")
				peers := newScriptedPeers(c)
				removal := peers.makeRemoval()
				peers.send(&pb.Message{Kind: pb.MessageKind_KIND_DESCRIPTOR_NOTICE, GroupDescriptor: removal}, 1)
				peers.await(isKind(pb.MessageKind_KIND_SUCCESSOR_REQUEST))
				test.respond(peers, removal)
				requireEqual(t, "replica count after the notice", len(c.Host(subjectNodeID).ListReplicas()), 0)
				c.Stop(subjectNodeID)
				c.Start(subjectNodeID)
				requireEqual(t, "replica count after a restart", len(c.Host(subjectNodeID).ListReplicas()), test.expectedReplicaCount)
			})
		})
	}
}

func TestReplicaRemovedInConflictingHistoryIsContradicted(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.put("key", "a")
		peers := newScriptedPeers(c)
		status, removal := c.getStatus(subjectNodeID, rootGroupID), peers.makeRemoval()
		removal.EntryIndex = status.AppliedIndex
		removal.EntryTerm = status.Term + 1
		peers.send(&pb.Message{Kind: pb.MessageKind_KIND_DESCRIPTOR_NOTICE, GroupDescriptor: removal}, 1)
		peers.claimRows(removal, true, 1, 2, 3, 4, 5, 6, 7, 8)
		requireEqual(t, "contradiction", c.getStatus(subjectNodeID, rootGroupID).IsContradicted, true)
	})
}

func TestOnlyVerifiedReplicaClaimsRows(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		peers := newScriptedPeers(c)
		isHolder := func() bool {
			var response *pb.Message
			c.WaitUntil("the subject answers", func() bool {
				peers.send(&pb.Message{Kind: pb.MessageKind_KIND_SUCCESSOR_REQUEST, Context: []byte("key")}, 1)
				response = peers.take(isKind(pb.MessageKind_KIND_SUCCESSOR_RESPONSE))
				return response != nil
			})
			return !response.Reject
		}
		requireEqual(t, "claim of a running replica", isHolder(), true)
		c.Stop(subjectNodeID)
		c.Start(subjectNodeID)
		requireEqual(t, "claim of a restarted replica", isHolder(), false)
	})
}

// The stores miss a split and the move of the parent. Their old replicas overlap the child, whose quorum
// needs their votes.
func TestRemovedParentDoesNotBlockQuorumOfItsChild(t *testing.T) {
	for name, laggingNodeIDs := range map[string][]uint32{"two stores": {4, 7}, "one site": listSiteNodes(0)} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{nodeCount: 18}, func(t *testing.T, c *testCluster) {
				c.put("z", "before")
				c.requireConvergence(rootGroupID)
				c.Crash(laggingNodeIDs...)
				c.put("z", "after")
				c.split(rootGroupID, makeChild(2, "m", 0))
				leaderNodeID := c.WaitForLeader(rootGroupID)
				requireNoError(t, c.Host(leaderNodeID).SetCell(t.Context(), c.getStatus(leaderNodeID, rootGroupID).Descriptor, 1))
				c.requireConvergence(rootGroupID)
				c.Crash(listSiteNodes(2)...)
				c.startProved(laggingNodeIDs...)
				c.requireValue("z", "after")
				c.requireConvergence(rootGroupID, 2)
			})
		})
	}
}
