package admin

import (
	"cmp"
	"context"
	"errors"

	"github.com/tristore/tristore/internal/admin/adminpb"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/replication/replicationpb"
	"github.com/tristore/tristore/internal/rpc"
)

type reportMethod = rpc.Method[*replicationpb.ReportRequest, *adminpb.StoreStatus]

var (
	reportIndexStoreMethod   = rpc.NewMethod[replicationpb.ReportRequest, adminpb.StoreStatus](810, "admin.ReportIndexStore", rpc.AnyNode)
	reportControlStoreMethod = rpc.NewMethod[replicationpb.ReportRequest, adminpb.StoreStatus](811, "admin.ReportControlStore", rpc.AnyNode)
	pingMethod               = rpc.NewMethod[rpc.Empty, adminpb.PingResponse](812, "admin.Ping", rpc.AnyNode)
	relayReportMethod        = rpc.NewMethod[adminpb.RelayedReportRequest, adminpb.StoreStatus](813, "admin.RelayReport", rpc.AnyNode)
)

func (s *Service) fetchReport(ctx context.Context, request *adminpb.RelayedReportRequest) (*adminpb.StoreStatus, error) {
	return fetchReportWithRelay(ctx, s.Control.Map(), s.Transport, request)
}

func (s *Service) fetchReportDirectly(ctx context.Context, request *adminpb.RelayedReportRequest) (*adminpb.StoreStatus, error) {
	return callReportMethod(ctx, s.Transport, request)
}

// fetchReportWithRelay gets a store's report like a gateway's request: directly, or through the third site.
func fetchReportWithRelay(ctx context.Context, clusterMap *cluster.Map, transport *rpc.Transport, request *adminpb.RelayedReportRequest) (*adminpb.StoreStatus, error) {
	return cluster.CallWithRelay(ctx, clusterMap, transport, request.TargetNodeId, func(ctx context.Context, nodeID uint32) (*adminpb.StoreStatus, error) {
		if nodeID == request.TargetNodeId {
			return callReportMethod(ctx, transport, request)
		}
		return relayReportMethod.Call(ctx, transport, nodeID, rpc.LaneMetadata, request)
	})
}

func callReportMethod(ctx context.Context, transport *rpc.Transport, request *adminpb.RelayedReportRequest) (*adminpb.StoreStatus, error) {
	method := reportIndexStoreMethod
	if request.IsControlStore {
		method = reportControlStoreMethod
	}
	return method.Call(ctx, transport, request.TargetNodeId, rpc.LaneMetadata, cmp.Or(request.Request, &replicationpb.ReportRequest{}))
}

func (s *Service) reportIndexStore(_ context.Context, request *replicationpb.ReportRequest) (*adminpb.StoreStatus, error) {
	server := s.IndexServer()
	if server == nil {
		return nil, replication.ErrClosed
	}
	status, err := s.reportStore(server.Host(), s.IndexBackup.MeasureLags(), request)
	if err == nil && len(request.Spans) == 0 {
		usage := server.MeasureUsage()
		status.Usage = &adminpb.IndexUsage{SizeBytes: usage.SizeBytes, WritesPerSecond: usage.WritesPerSecond, SplitBlockedReasons: usage.SplitBlockedReasons}
	}
	return status, err
}

func (s *Service) reportControlStore(_ context.Context, request *replicationpb.ReportRequest) (*adminpb.StoreStatus, error) {
	host := s.findControlHost()
	if host == nil {
		return nil, replication.ErrClosed
	}
	return s.reportStore(host, s.ControlBackup.MeasureLags(), request)
}

func (s *Service) reportStore(host *replication.Host, lag backup.Lag, request *replicationpb.ReportRequest) (*adminpb.StoreStatus, error) {
	report, err := host.Report(request)
	status := &adminpb.StoreStatus{
		Report: report, IsStopping: s.IsStopping(), LeaderRecoveryLagMs: lag.Leaders.Milliseconds(), ReplicaRecoveryLagMs: lag.Replicas.Milliseconds(),
	}
	for _, peer := range host.ListPeers() {
		if !peer.IsLive {
			status.SilentNodeIds = append(status.SilentNodeIds, peer.NodeID)
		}
	}
	return status, err
}

func (s *Service) handlePing(ctx context.Context, _ *rpc.Empty) (*adminpb.PingResponse, error) {
	if s.IsStopping() {
		return nil, errors.New("the node is shutting down")
	}
	if s.LocalDrives == nil {
		return &adminpb.PingResponse{}, nil
	}
	// One drive that hangs must not make the whole node count as unreachable.
	ctx, cancel := context.WithTimeout(ctx, nodeCallTimeout/2)
	defer cancel()
	return &adminpb.PingResponse{WorkingDriveIds: s.LocalDrives.ProbeDrives(ctx), DrivesExamined: true}, nil
}

// findControlHost returns nil if the node has no open control store.
func (s *Service) findControlHost() *replication.Host {
	if server := s.ControlServer(); server != nil {
		return server.Host()
	}
	return nil
}
