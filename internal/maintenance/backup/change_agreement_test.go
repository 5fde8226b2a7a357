package backup

import (
	"testing"

	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/replication/replicationpb"
)

// Node 1 leads, and nodes 4 and 7 are in its site. The leader's digest at an entry equals its index.
func TestDigestPollNeedsAQuorumOrTwoSitesWithoutAMismatch(t *testing.T) {
	descriptor := makeDescriptor(1, 1, "", "")
	for nodeID := uint32(1); nodeID <= 9; nodeID++ {
		descriptor.Replicas = append(descriptor.Replicas, &replicationpb.Replica{NodeId: nodeID, Site: nodeID % 3, Role: replicationpb.Role_ROLE_VOTER})
	}
	candidates := []candidate{{position: makePosition(descriptor, 10), digest: 10}, {position: makePosition(descriptor, 20), digest: 20}}
	for name, test := range map[string]struct {
		matchedIndexes map[uint32]uint64
		hasMismatch    bool
		expectedIndex  uint64
	}{
		"no response":              {},
		"one site":                 {matchedIndexes: map[uint32]uint64{4: 20, 7: 20}},
		"two sites":                {matchedIndexes: map[uint32]uint64{2: 20}, expectedIndex: 20},
		"lagging site":             {matchedIndexes: map[uint32]uint64{2: 10, 4: 20}, expectedIndex: 10},
		"two sites and a mismatch": {matchedIndexes: map[uint32]uint64{2: 20, 3: 20, 4: 20}, hasMismatch: true},
		"quorum and a mismatch":    {matchedIndexes: map[uint32]uint64{2: 20, 3: 20, 4: 20, 5: 10}, hasMismatch: true, expectedIndex: 10},
	} {
		poll := &digestPoll{descriptor: descriptor, leaderNodeID: 1, candidates: candidates, matchedIndexes: map[uint32]uint64{}}
		for nodeID, index := range test.matchedIndexes {
			poll.recordDigest(nodeID, &backuppb.AppliedDigest{Index: index, Value: index})
		}
		if test.hasMismatch {
			poll.recordDigest(9, &backuppb.AppliedDigest{Index: 20, Value: 21})
		}
		if actual := poll.findAgreedPosition().GetIndex(); actual != test.expectedIndex {
			t.Errorf("%s: the agreed index is %d, expected %d", name, actual, test.expectedIndex)
		}
	}
}

func TestLeaderWritesAndCoversOnlyAgreedEntries(t *testing.T) {
	descriptor := makeDescriptor(1, 1, "", "")
	leader := newCheckpointedTracker(descriptor, 1<<20)
	leader.addBatch(descriptor, 2, makeBatch([]byte("first"), 0))
	leader.addBatch(descriptor, 4, makeBatch([]byte("second"), 0))
	leader.updateReplicas([]replication.ReplicaStatus{{Descriptor: descriptor, AppliedIndex: 6, IsLeader: true, IsVerified: true}})
	for _, index := range []uint64{3, 5, 6} {
		leader.addCandidate(descriptor, replication.ChangeDigest{Index: index, Value: 1}, int64(index)*1000)
	}
	for _, expected := range []struct {
		agreedIndex, completeIndex uint64
		batchCount                 int
	}{{0, 1, 0}, {3, 2, 1}, {5, 5, 1}} {
		leader.recordAgreement(1, makePosition(descriptor, expected.agreedIndex))
		write := leader.planLogWrite()
		coverage := leader.mergeCoverage(write.statements...)[0]
		if len(write.set.Batches) != expected.batchCount || coverage.Complete.Index != expected.completeIndex || write.set.Links[0].CompleteMs != int64(expected.agreedIndex)*1000 {
			t.Errorf("the leader wrote {%v} and covers {%v}, expected %+v", write.set, coverage, expected)
		}
	}
	leader.updateReplicas([]replication.ReplicaStatus{{Descriptor: descriptor, AppliedIndex: 7, IsLeader: true, IsVerified: true}})
	leader.recordAgreement(1, makePosition(descriptor, 6))
	leader.planLogWrite()
	if actual := leader.groups[1].coverage.Complete.Index; actual != 6 {
		t.Errorf("after entries without changes, the leader covers entry %d, expected 6", actual)
	}
}

func TestGroupWithoutAChangeDigestNeedsACheckpoint(t *testing.T) {
	descriptor := makeDescriptor(1, 1, "", "")
	leader := newCheckpointedTracker(descriptor, 1<<20)
	leader.addCandidate(descriptor, replication.ChangeDigest{Index: 2}, 0)
	if !leader.groups[1].lacksChangeDigest {
		t.Error("no checkpoint is due")
	}
	leader.mergeCoverage(&backuppb.Coverage{GroupId: 1, Checkpoint: makePosition(descriptor, 3)})
	if leader.groups[1].lacksChangeDigest {
		t.Error("a second checkpoint is due")
	}
}
