package admin

import (
	"context"
	"slices"
	"sync"

	"github.com/tristore/tristore/internal/admin/adminpb"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/health"
	"github.com/tristore/tristore/internal/replication/replicationpb"
	"github.com/tristore/tristore/internal/rpc"
)

var attestMethod = rpc.NewMethod[adminpb.AttestRequest, adminpb.AttestResponse](801, "admin.Attest", rpc.AdminOnly)

// Attest assures a node that its index and control stores were not rolled back, and returns the
// number of replicas that this confirms. transport has the identity pki.AdminNodeID. It does not use
// the HTTP API, because a node that restarted without a control quorum knows no access key.
// With releasesWitnesses, the stores also stop waiting for their witnesses.
func Attest(ctx context.Context, transport *rpc.Transport, nodeID uint32, releasesWitnesses bool) (int, error) {
	response, err := attestMethod.Call(ctx, transport, nodeID, rpc.LaneMetadata, &adminpb.AttestRequest{ReleasesWitnesses: releasesWitnesses})
	return int(response.GetConfirmedReplicaCount()), err
}

func (s *Service) attestStores(_ context.Context, request *adminpb.AttestRequest) (*adminpb.AttestResponse, error) {
	confirmedCount, err := s.AttestStores(request.ReleasesWitnesses)
	s.Logger.Warn("an operator attested the stores", "confirmed_replicas", confirmedCount, "releases_witnesses", request.ReleasesWitnesses, "error", err)
	return &adminpb.AttestResponse{ConfirmedReplicaCount: uint32(confirmedCount)}, err
}

// ListWaitingNodes returns the names of those nodes whose attestation restores service. It needs no cluster map.
func (s *Service) ListWaitingNodes(ctx context.Context, nodes []*clusterpb.Node) (names []string) {
	collectReports := func(method reportMethod, hasRole func(*clusterpb.Roles) bool) map[uint32]*adminpb.StoreStatus {
		storeNodes := slices.DeleteFunc(slices.Clone(nodes), func(node *clusterpb.Node) bool { return !hasRole(node.Roles) })
		results := callNodes(ctx, storeNodes, func(ctx context.Context, nodeID uint32) (*adminpb.StoreStatus, error) {
			return method.Call(ctx, s.Transport, nodeID, rpc.LaneMetadata, &replicationpb.ReportRequest{IncludeFollowers: true})
		})
		reports := map[uint32]*adminpb.StoreStatus{}
		for index, result := range results {
			if result.err == nil {
				reports[storeNodes[index].Id] = result.response
			}
		}
		return reports
	}
	var controlReports map[uint32]*adminpb.StoreStatus
	var calls sync.WaitGroup
	calls.Go(func() { controlReports = collectReports(reportControlStoreMethod, (*clusterpb.Roles).GetControl) })
	indexReports := collectReports(reportIndexStoreMethod, (*clusterpb.Roles).GetIndex)
	calls.Wait()
	waitingIDs := health.ListWaitingNodes(controlReports, indexReports)
	for _, node := range nodes {
		if slices.Contains(waitingIDs, node.Id) {
			names = append(names, node.Name)
		}
	}
	return names
}
