package replication_test

import (
	"encoding/binary"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tristore/tristore/internal/replication"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// restoreSite loses what write commits: site 0 is restored from copies that were taken at the
// instant at which site 2 failed, and runs with site 2. Site 1 is intact and cut off.
func (c *testCluster) restoreSite(write func()) {
	time.Sleep(evidenceDelay)
	c.Crash(listSiteNodes(2)...)
	copies := c.copyDisks(listSiteNodes(0)...)
	write()
	c.Network.Partition(listSiteNodes(1), listNodesOfSites(0, 2))
	for nodeID, disk := range copies {
		c.ReplaceDisk(nodeID, disk)
	}
	c.mutex.Lock()
	clear(c.leaderRuns) // The new history can repeat terms.
	c.mutex.Unlock()
	c.Start(listNodesOfSites(0, 2)...)
}

// restoreWithoutWitness continues after restoreSite, as if a fault beyond the tolerated ones had proved the stores.
func (c *testCluster) restoreWithoutWitness(write func()) {
	c.restoreSite(write)
	c.proveStores(listNodesOfSites(0, 2)...)
	c.put("key", "restored")
	time.Sleep(evidenceDelay)
}

func (c *testCluster) waitForContradiction(nodeIDs ...uint32) {
	c.t.Helper()
	defer c.logStatusesOnFailure()
	c.WaitUntil("the replicas are contradicted", func() bool {
		return !slices.ContainsFunc(nodeIDs, func(nodeID uint32) bool { return !c.getStatus(nodeID, rootGroupID).IsContradicted })
	})
}

func TestIntactReplicasDetectUnwitnessedRestore(t *testing.T) {
	extendLog := func(c *testCluster) { c.putMany("new", 20, 1) }
	truncateLog := func(c *testCluster) {
		c.putMany("new", 40, 2000)
		c.Stop(listNodesOfSites(0, 2)...) // The term history must be durable.
		c.startProved(listNodesOfSites(0, 2)...)
		c.put("new", "value")
	}
	replaceVoters := func(c *testCluster) {
		extendLog(c)
		c.setDesiredVoters(1, 3, 4, 6, 7, 9, 11, 14, 17)
		c.requireConvergence(rootGroupID)
	}
	for name, test := range map[string]struct {
		continueHistory func(*testCluster)
		isRestarted     bool
	}{
		"short log":              {func(*testCluster) {}, false},
		"long log":               {extendLog, false},
		"snapshot":               {truncateLog, false},
		"long log after restart": {extendLog, true},
		"snapshot after restart": {truncateLog, true},
		"removal after restart":  {replaceVoters, true},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{nodeCount: 18, maxLogBytes: 8 << 10}, func(t *testing.T, c *testCluster) {
				intact := listSiteNodes(1)
				var appliedIndex uint64
				c.restoreWithoutWitness(func() {
					c.putMany("lost", 10, 1)
					time.Sleep(evidenceDelay)
					appliedIndex = c.getStatus(2, rootGroupID).AppliedIndex
					if test.isRestarted {
						c.Crash(intact...)
					}
				})
				test.continueHistory(c)
				c.Network.Heal()
				c.Start(intact...)
				c.waitForContradiction(intact...)
				time.Sleep(10 * time.Second)

				c.Crash(2)
				c.Network.Isolate(2)
				c.Start(2)
				requireEqual(t, "contradiction after a restart", c.getStatus(2, rootGroupID).IsContradicted, true)
				requireEqual(t, "applied index", c.getStatus(2, rootGroupID).AppliedIndex, appliedIndex)

				c.Network.Heal()
				for _, nodeID := range intact {
					c.ReplaceDisk(nodeID, vfs.NewCrashableMem())
				}
				c.Start(intact...)
				c.requireConvergence(rootGroupID)
			})
		})
	}
}

// Site 1 loses power before it learns that its last entry is committed.
func TestEntryNotKnownToBeCommittedIsKeptAfterRestore(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.restoreWithoutWitness(func() {
			time.Sleep(evidenceDelay)
			c.put("key", "lost")
			c.Crash(listSiteNodes(1)...)
		})
		c.Network.Heal()
		c.Start(listSiteNodes(1)...)
		c.waitForContradiction(listSiteNodes(1)...)
	})
}

// The rollback is found before the stores serve, so the suffix of the deposed leader is not committed.
func TestUncommittedEntryIsOverwrittenAfterWitnessedRestore(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		copies := c.copyDisks(listSiteNodes(1)...)
		time.Sleep(evidenceDelay)
		c.Network.Isolate(1)
		_, err := proposeCommand(t.Context(), c.Host(1), rootGroupID, "key=uncommitted")
		requireErrorIs(t, err, replication.ErrOutcomeUnknown)
		c.Crash(1)
		c.Network.ResetConnections(1)
		c.Network.Heal()
		for nodeID, disk := range copies {
			c.ReplaceDisk(nodeID, disk)
		}
		c.Start(listSiteNodes(1)...)
		c.requireConvergence(rootGroupID)
		c.Start(1)
		c.requireConvergence(rootGroupID)
		c.requireValue("key", "")
	})
}

// The intact site has the higher term and wins an election, so replicas of the majority are contradicted.
func TestOperatorReleasesContradictedMajority(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.restoreWithoutWitness(func() {
			for _, nodeID := range []uint32{2, 5, 8, 2} {
				c.moveLeader(rootGroupID, nodeID)
			}
			c.put("key", "intact")
		})
		c.Crash(6, 9)
		time.Sleep(evidenceDelay)
		c.Network.Heal()
		c.waitForContradiction(1, 3, 4, 7)
		c.Start(6, 9)
		majority := listNodesOfSites(0, 2)

		for _, nodeID := range listSiteNodes(1) {
			c.ReplaceDisk(nodeID, vfs.NewCrashableMem())
		}
		c.Start(listSiteNodes(1)...)
		c.continueFrom(1, 3, majority)
		c.requireValue("key", "restored")
		c.requireConvergence(rootGroupID)
	})
}

// Site 1 has the higher term, so no restored voter is ahead of it, although they have committed a later write.
func TestIntactReplicasServeNoStaleReadAfterUnwitnessedRestore(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.restoreWithoutWitness(func() {
			for _, nodeID := range []uint32{2, 5, 8, 2} {
				c.moveLeader(rootGroupID, nodeID)
			}
			c.put("other", "intact")
			time.Sleep(time.Second)
		})
		c.put("other", "restored")
		c.Network.Heal()
		var reads sync.WaitGroup
		for index := range 400 {
			reads.Go(func() {
				value, err := readAnyReplica(c.Host(listSiteNodes(1)[index%3]), "other", 2*time.Second)
				if err == nil && value != "restored" {
					t.Errorf("read returned %q, expected the later write or an error", value)
				}
			})
			time.Sleep(10 * time.Millisecond)
		}
		reads.Wait()
	})
}

// A leader that was paused during an unwitnessed restore still has the higher term, so the restored voters answer its heartbeats.
func TestFollowersWithAnotherHistoryConfirmNoRead(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.moveLeader(rootGroupID, subjectNodeID)
		peers := newScriptedPeers(c)
		status := c.getStatus(subjectNodeID, rootGroupID)
		finished := make(chan error, 1)
		c.Host(subjectNodeID).ReadIndexAsync(rootGroupID, func(err error) { finished <- err })
		heartbeat := peers.await(func(message *pb.Message) bool { return len(message.Context) > 0 })
		const otherDigest = 7
		response := &pb.Message{
			RaftType: int32(raftpb.MsgHeartbeatResp), Term: status.Term, Context: heartbeat.Context, Commit: status.AppliedIndex, Nonce: otherDigest,
		}
		peers.send(response, 1, 2, 3, 4)
		requireEqual(t, "finished reads", len(finished), 0)

		response.Nonce = 0 // As from a release without digests.
		peers.send(response, 1, 2, 3, 4)
		requireNoError(t, <-finished)
	})
}

func TestMessagesThatContradictCommittedEntry(t *testing.T) {
	const proposalID = 7
	heartbeat := int32(raftpb.MsgHeartbeat)
	for name, test := range map[string]struct {
		makeMessage func(index, term uint64) *pb.Message
		expected    bool
	}{
		"same entry": {func(index, term uint64) *pb.Message {
			return &pb.Message{RaftType: heartbeat, Term: term + 1, Index: index, LogTerm: term, Nonce: proposalID}
		}, false},
		"other term": {func(index, term uint64) *pb.Message {
			return &pb.Message{RaftType: heartbeat, Term: term + 1, Index: index, LogTerm: term + 1}
		}, true},
		"other proposal": {func(index, term uint64) *pb.Message {
			return &pb.Message{RaftType: heartbeat, Term: term, Index: index, LogTerm: term, Nonce: proposalID + 1}
		}, true},
		"empty entry": {func(index, term uint64) *pb.Message {
			return &pb.Message{RaftType: int32(raftpb.MsgApp), Term: term + 1, Index: index - 1, LogTerm: term, Entries: []*pb.Entry{{Index: index, Term: term}}}
		}, true},
		"deposed leader": {func(index, term uint64) *pb.Message {
			return &pb.Message{RaftType: heartbeat, Term: term - 1, Index: index, LogTerm: term - 1}
		}, false},
		"short log": {func(index, term uint64) *pb.Message {
			return &pb.Message{Kind: pb.MessageKind_KIND_COMMIT_MISSING, Term: term, Index: index - 1}
		}, true},
		"short log of deposed leader": {func(index, term uint64) *pb.Message {
			return &pb.Message{Kind: pb.MessageKind_KIND_COMMIT_MISSING, Term: term - 1, Index: index - 1}
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
				peers := newScriptedPeers(c)
				getStatus := func() replication.ReplicaStatus { return c.getStatus(subjectNodeID, rootGroupID) }
				index, term := getStatus().AppliedIndex+1, getStatus().Term
				peers.send(&pb.Message{
					RaftType: int32(raftpb.MsgApp), Term: term, Index: index - 1, LogTerm: term, Commit: index,
					Entries: []*pb.Entry{{Index: index, Term: term, Data: binary.BigEndian.AppendUint64([]byte{1}, proposalID)}},
				}, 1)
				peers.send(test.makeMessage(index, term), 2)
				requireEqual(t, "contradiction", getStatus().IsContradicted, test.expected)
			})
		})
	}
}

func TestLeaderReportsCommitIndexBeyondItsLog(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.moveLeader(rootGroupID, subjectNodeID)
		peers := newScriptedPeers(c)
		status := c.getStatus(subjectNodeID, rootGroupID)
		index := status.AppliedIndex + 10
		peers.send(&pb.Message{RaftType: int32(raftpb.MsgAppResp), Term: status.Term, Index: index, Commit: index}, 2)
		requireEqual(t, "recipient", peers.await(isKind(pb.MessageKind_KIND_COMMIT_MISSING)).ToReplicaId, 2)
	})
}

// Node 2 wins the next term without an uncommitted entry. A later leader commits that entry, which the
// subject learns from a descriptor before it has heard of either term.
func TestDeposedLeaderDoesNotContradictCommitOfLaterTerm(t *testing.T) {
	for name, isDeposed := range map[string]bool{"deposed leader": true, "current leader": false} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
				peers := newScriptedPeers(c)
				status := c.getStatus(subjectNodeID, rootGroupID)
				appendEntry := func(nodeID uint32, term uint64) {
					peers.send(&pb.Message{
						RaftType: int32(raftpb.MsgApp), Term: term, Index: status.AppliedIndex, LogTerm: status.Term,
						Entries: []*pb.Entry{{Index: status.AppliedIndex + 1, Term: term}},
					}, nodeID)
				}
				appendEntry(1, status.Term)
				descriptor := peers.descriptor.CloneVT()
				descriptor.Generation++
				descriptor.Replicas = descriptor.Replicas[1:]
				descriptor.EntryIndex = status.AppliedIndex + 1
				descriptor.EntryTerm = status.Term
				peers.send(&pb.Message{Kind: pb.MessageKind_KIND_DESCRIPTOR_NOTICE, GroupDescriptor: descriptor}, 1)
				appendEntry(2, status.Term+1)
				requireEqual(t, "contradiction before a term poll", c.getStatus(subjectNodeID, rootGroupID).IsContradicted, false)

				response := &pb.Message{Kind: pb.MessageKind_KIND_TERM_RESPONSE, Term: status.Term + 1, ProofLevel: pb.ProofLevel_PROOF_LEVEL_CONFIRMED}
				response.Nonce = peers.await(isKind(pb.MessageKind_KIND_TERM_REQUEST)).Nonce
				if isDeposed {
					response.Term++
				}
				peers.send(response, 3, 4, 5, 6, 7)
				appendEntry(2, status.Term+1)
				requireEqual(t, "contradiction after the poll", c.getStatus(subjectNodeID, rootGroupID).IsContradicted, !isDeposed)
			})
		})
	}
}
