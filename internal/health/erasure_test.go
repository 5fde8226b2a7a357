package health

import (
	"testing"

	"github.com/tristore/tristore/internal/replication/replicationpb"
)

func TestVerifiedQuorumsExcludeUnverifiedAndContradictedReplicas(t *testing.T) {
	for _, test := range []struct {
		reason        replicationpb.UnreadyReplicas_Reason
		nodeIDs       []uint32
		expectedProof bool
	}{
		{replicationpb.UnreadyReplicas_UNVERIFIED, []uint32{2, 3, 4, 5}, true},
		{replicationpb.UnreadyReplicas_UNVERIFIED, []uint32{2, 3, 4, 5, 6}, false},
		{replicationpb.UnreadyReplicas_CONTRADICTED, []uint32{2}, false},
	} {
		stores := newStores()
		for _, nodeID := range test.nodeIDs {
			stores[nodeID].Unready = []*replicationpb.UnreadyReplicas{{Reason: test.reason, GroupIds: []uint64{1}}}
		}
		var survey Survey
		if survey.CheckVerifiedQuorums() == nil {
			t.Error("a survey without reports proves the quorums")
		}
		addRound(&survey, stores, newMembers(), []*Span{{GroupId: 1}})
		addRound(&survey, stores, newMembers(), []*Span{{GroupId: 1}})
		if err := survey.CheckVerifiedQuorums(); (err == nil) != test.expectedProof {
			t.Errorf("%d %s replicas give the error %v", len(test.nodeIDs), test.reason, err)
		}
	}
}
