package health

import (
	"slices"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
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

func TestSweepFromBeforeTheChangeOfADriveProvesNoErasure(t *testing.T) {
	m := newModel()
	m.Header.ErasureRequestedMs = m.Now.UnixMilli() - 1
	m.Status.Nodes[14].LastHeartbeat.ErasureReports = []*clusterpb.ErasureReport{
		{Kind: clusterpb.ErasureReport_MOVED_FILES, MapVersion: 5, ErasedBeforeMs: m.Now.UnixMilli()},
	}
	for driveVersion, expected := range map[uint64]bool{5: false, 6: true} {
		m.Drives[15].ModifiedVersion = driveVersion
		remains := slices.ContainsFunc(m.takeSnapshot().DescribeErasure().Remaining, func(location adminapi.ErasureLocation) bool {
			return location.Kind == "moved_files" && location.Name == "node15"
		})
		if remains != expected {
			t.Errorf("with a drive of map version %d, the node's files remain: %t, expected %t", driveVersion, remains, expected)
		}
	}
}

func TestCreationOfAStoreCountsForThePeriodButNotForARequest(t *testing.T) {
	for _, test := range []struct {
		age                          time.Duration
		isRequested, expectedRemains bool
	}{{time.Hour, false, false}, {31 * day, false, true}, {time.Hour, true, true}} {
		m := newModel()
		m.Now = m.Now.Add(365 * day)
		m.Status.Nodes[14].LastHeartbeat.ErasureReports = []*clusterpb.ErasureReport{{Kind: clusterpb.ErasureReport_INDEX_STORE, CreatedMs: m.Now.Add(-test.age).UnixMilli()}}
		if test.isRequested {
			m.Header.ErasureRequestedMs = m.Now.Add(-2 * test.age).UnixMilli()
		}
		remains := slices.ContainsFunc(m.takeSnapshot().DescribeErasure().Remaining, func(location adminapi.ErasureLocation) bool {
			return location.Kind == "index_store" && location.Name == "node15"
		})
		if remains != test.expectedRemains {
			t.Errorf("%+v: the store remains: %t", test, remains)
		}
	}
}
