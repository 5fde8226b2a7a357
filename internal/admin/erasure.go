package admin

import (
	"context"
	"fmt"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/admin/adminpb"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/health"
	"github.com/tristore/tristore/internal/maintenance"
	"github.com/tristore/tristore/internal/replication/replicationpb"
	"github.com/tristore/tristore/internal/rpc"
)

// commitIndexRoundCount bounds the requests of ReadCommitIndexes to each store.
const commitIndexRoundCount = 3

func checkErasurePeriod(m *cluster.Map) error {
	if !m.HasErasurePeriod() {
		return fmt.Errorf("%w: control has not yet set erasure_period", errRefused)
	}
	return nil
}

func (s *Service) startErasure(ctx context.Context, _ adminapi.Empty) (adminapi.Empty, error) {
	if err := requireCertificate(ctx, true, "forcing an erasure"); err != nil {
		return adminapi.Empty{}, err
	}
	if _, err := s.Control.WaitForTime(ctx); err != nil {
		return adminapi.Empty{}, err
	}
	// The drop writes the names to the change log once more, so it precedes the time of the request.
	if err := s.changeMap(ctx, planBucketDrop); err != nil {
		return adminapi.Empty{}, err
	}
	return adminapi.Empty{}, s.changeMap(ctx, func(m *cluster.Map) (*clusterpb.MapUpdate, error) {
		if err := checkErasurePeriod(m); err != nil {
			return nil, err
		}
		header := m.Header.CloneVT()
		header.ErasureRequestedMs = s.Now().Add(cluster.ErasureRequestDelay).UnixMilli()
		header.ErasureWaitsForFeeds = header.HasFeeds
		header.CompletedErasureMs = 0 // A wrong clock may have dated it after this request.
		header.CheckpointRequestedMs = header.ErasureRequestedMs
		return &clusterpb.MapUpdate{Header: header}, nil
	})
}

// planBucketDrop returns nil if m has no deleted bucket.
func planBucketDrop(m *cluster.Map) (*clusterpb.MapUpdate, error) {
	header := m.Header.CloneVT()
	keptKeys := m.DropDeletedBuckets(header, m.Version)
	if header.TombstoneFloor == m.Header.TombstoneFloor {
		return nil, nil
	}
	return &clusterpb.MapUpdate{Header: header, AccessKeys: keptKeys}, nil
}

func (s *Service) getErasure(ctx context.Context, _ adminapi.Empty) (adminapi.Erasure, error) {
	var evidence health.Evidence
	s.addControlStatus(ctx, &evidence)
	if evidence.ControlErr != nil {
		return adminapi.Erasure{}, fmt.Errorf("read the nodes' erasure reports: %w", evidence.ControlErr)
	}
	erasure := health.NewSnapshot(evidence).DescribeErasure()
	if err := checkErasurePeriod(evidence.Map); err != nil || len(erasure.Remaining) > 0 {
		return erasure, err
	}
	return erasure, s.recordCompletedErasure(ctx, evidence.Map)
}

// recordCompletedErasure stores that the erasure request of m is complete, unless a metadata recovery or an activation has followed m.
// Only a control node may change the header.
func (s *Service) recordCompletedErasure(ctx context.Context, m *cluster.Map) error {
	requestedMs := m.Header.ErasureRequestedMs
	if m.Header.CompletedErasureMs == requestedMs || !m.Nodes[s.Transport.NodeID()].GetRoles().GetControl() {
		return nil
	}
	return s.Control.ModifyHeader(ctx, func(header *clusterpb.Header) {
		current := s.Control.Map()
		if header.RecoveryIncarnation == m.Header.RecoveryIncarnation && header.ErasureRequestedMs == requestedMs && !reversesRemoval(m, current.Nodes, current.Drives) {
			header.CompletedErasureMs = requestedMs
		}
	})
}

// reversesRemoval reports whether one of nodes or drives is removed only in previous. No completed erasure has covered it.
func reversesRemoval(previous *cluster.Map, nodes map[uint32]*clusterpb.Node, drives map[uint64]*clusterpb.Drive) bool {
	for nodeID, node := range nodes {
		if node.State != clusterpb.Node_REMOVED && previous.Nodes[nodeID].GetState() == clusterpb.Node_REMOVED {
			return true
		}
	}
	for driveID, entity := range drives {
		if entity.State != clusterpb.Drive_REMOVED && previous.Drives[driveID].GetState() == clusterpb.Drive_REMOVED {
			return true
		}
	}
	return false
}

// ReadCommitIndexes implements purge.Surveyor.
func (s *Service) ReadCommitIndexes(ctx context.Context) (commitIndexes map[uint64]uint64, recoveryLag time.Duration, coversAllKeys bool) {
	return surveyIndexLeaders(ctx, s.Control.Map(), s.fetchReportDirectly)
}

// NewLogSurveyor returns a surveyor that needs no Service, and reaches the leaders like the reads of the index.
func NewLogSurveyor(source cluster.Source, transport *rpc.Transport) maintenance.LogSurveyor {
	return func(ctx context.Context) (time.Duration, bool) {
		_, lag, coversAllKeys := surveyIndexLeaders(ctx, source.Map(), func(ctx context.Context, request *adminpb.RelayedReportRequest) (*adminpb.StoreStatus, error) {
			return fetchReportWithRelay(ctx, source.Map(), transport, request)
		})
		return lag, coversAllKeys
	}
}

// surveyIndexLeaders asks again for the keys of a range that has split or changed its leader, because the reports are not simultaneous.
func surveyIndexLeaders(
	ctx context.Context, clusterMap *cluster.Map, fetchReport func(context.Context, *adminpb.RelayedReportRequest) (*adminpb.StoreStatus, error),
) (commitIndexes map[uint64]uint64, recoveryLag time.Duration, coversAllKeys bool) {
	nodes := clusterMap.ListNodesInService((*clusterpb.Roles).GetIndex)
	unreportedSpans := []*replicationpb.GroupSpan{{}}
	var reports []*replicationpb.StoreReport
	for round := 0; round < commitIndexRoundCount && len(unreportedSpans) > 0; round++ {
		request := &replicationpb.ReportRequest{Spans: unreportedSpans}
		for _, result := range callNodes(ctx, nodes, func(ctx context.Context, nodeID uint32) (*adminpb.StoreStatus, error) {
			return fetchReport(ctx, &adminpb.RelayedReportRequest{TargetNodeId: nodeID, Request: request})
		}) {
			if result.err == nil {
				reports = append(reports, result.response.Report)
				recoveryLag = max(recoveryLag, cluster.Duration(result.response.LeaderRecoveryLagMs))
			}
		}
		commitIndexes, unreportedSpans = health.CollectCommitIndexes(reports)
	}
	return commitIndexes, recoveryLag, len(unreportedSpans) == 0
}

// CheckIndexQuorums implements purge.Surveyor.
func (s *Service) CheckIndexQuorums(ctx context.Context) error {
	survey := s.surveyIndexStores(ctx)
	return survey.CheckVerifiedQuorums()
}
