package admin

import (
	"context"
	"errors"
	"fmt"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/admin/adminpb"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/health"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/replication/replicationpb"
	"github.com/tristore/tristore/internal/rpc"
)

func (s *Service) startErasure(ctx context.Context, _ adminapi.Empty) (adminapi.Empty, error) {
	if err := requireCertificate(ctx, true, "forcing an erasure"); err != nil {
		return adminapi.Empty{}, err
	}
	if _, err := s.Control.WaitForTime(ctx); err != nil {
		return adminapi.Empty{}, err
	}
	return adminapi.Empty{}, s.Control.ChangeMap(ctx, func(m *cluster.Map) (*clusterpb.MapUpdate, error) {
		header := m.Header.CloneVT()
		header.ErasureRequestedMs = s.Now().Add(cluster.ErasureRequestDelay).UnixMilli()
		header.CheckpointRequestedMs = header.ErasureRequestedMs
		return &clusterpb.MapUpdate{Header: header}, nil
	})
}

func (s *Service) getErasure(ctx context.Context, _ adminapi.Empty) (adminapi.Erasure, error) {
	var evidence health.Evidence
	s.addControlStatus(ctx, &evidence)
	if evidence.ControlErr != nil {
		return adminapi.Erasure{}, fmt.Errorf("read the nodes' erasure reports: %w", evidence.ControlErr)
	}
	snapshot := health.NewSnapshot(evidence)
	erasure := snapshot.DescribeErasure()
	if len(erasure.Remaining) > 0 {
		return erasure, nil
	}
	return erasure, s.recordErasure(ctx, erasure.DeletedBefore.UnixMilli(), snapshot.FindErasedBeforeMs())
}

// recordErasure stores erasedBeforeMs, unless the stored time covers deletedBeforeMs. It precedes every answer that an
// erasure is complete, because a restart, a move or an offline drive voids the reports on which that answer rests.
func (s *Service) recordErasure(ctx context.Context, deletedBeforeMs, erasedBeforeMs int64) error {
	err := s.Control.ChangeMap(ctx, func(m *cluster.Map) (*clusterpb.MapUpdate, error) {
		if !m.Supports(release.RecordedErasure) || cluster.DiscardFutureTime(m.Header.ErasedBeforeMs, s.Now().UnixMilli()) >= deletedBeforeMs {
			return nil, nil
		}
		header := m.Header.CloneVT()
		header.ErasedBeforeMs = erasedBeforeMs
		return &clusterpb.MapUpdate{Header: header}, nil
	})
	if errors.Is(err, control.ErrForbidden) { // A node without the control role only reports.
		return nil
	}
	return err
}

// ReadCommitIndexes implements purge.Surveyor.
func (s *Service) ReadCommitIndexes(ctx context.Context) map[uint64]uint64 {
	nodes := s.Control.Map().ListNodesInService((*clusterpb.Roles).GetIndex)
	request := &replicationpb.ReportRequest{Spans: []*replicationpb.GroupSpan{{}}}
	var reports []*replicationpb.StoreReport
	for _, result := range callNodes(ctx, nodes, func(ctx context.Context, nodeID uint32) (*adminpb.StoreStatus, error) {
		return reportIndexStoreMethod.Call(ctx, s.Transport, nodeID, rpc.LaneMetadata, request)
	}) {
		if result.err == nil {
			reports = append(reports, result.response.Report)
		}
	}
	return health.CollectCommitIndexes(reports)
}

// CheckIndexQuorums implements purge.Surveyor.
func (s *Service) CheckIndexQuorums(ctx context.Context) error {
	survey := s.surveyIndexStores(ctx)
	return survey.CheckVerifiedQuorums()
}
