package health

import (
	"testing"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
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

func TestSweepBeforeAGroupChangeProvesNoErasure(t *testing.T) {
	for _, staleKind := range []clusterpb.ErasureReport_Kind{clusterpb.ErasureReport_STRAY_FILES, clusterpb.ErasureReport_MOVED_FILES} {
		m := newModel()
		m.Header.ErasureRequestedMs = m.Now.UnixMilli()
		var reports []*clusterpb.ErasureReport
		for kind := range clusterpb.ErasureReport_Kind_name {
			for groupID := range uint32(2) {
				report := &clusterpb.ErasureReport{Kind: clusterpb.ErasureReport_Kind(kind), GroupId: groupID, ErasedBeforeMs: m.Now.UnixMilli(), MapVersion: 8}
				if report.Kind == staleKind {
					report.MapVersion = 7
				}
				reports = append(reports, report)
			}
		}
		for _, node := range m.Status.Nodes {
			node.LastHeartbeat.ErasureReports = reports
		}
		for groupVersion, expectedComplete := range map[uint64]bool{7: true, 8: false} {
			m.group.ModifiedVersion = groupVersion
			if remaining := m.takeSnapshot().DescribeErasure().Remaining; (len(remaining) == 0) != expectedComplete {
				t.Errorf("with %s swept at map version 7 and the group modified at %d, %v remain", staleKind, groupVersion, remaining)
			}
		}
	}
}
