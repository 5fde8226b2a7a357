package admin

import (
	"context"

	"github.com/tristore/tristore/internal/admin/adminpb"
	"github.com/tristore/tristore/internal/rpc"
)

var attestMethod = rpc.NewMethod[adminpb.AttestRequest, adminpb.AttestResponse](801, "admin.Attest", rpc.AdminOnly)

// Attest assures a node that its index and control stores were not rolled back, and returns the
// number of replicas that this confirms. transport has the identity pki.AdminNodeID. It does not use
// the HTTP API, because a node that restarted without a control quorum knows no access key.
func Attest(ctx context.Context, transport *rpc.Transport, nodeID uint32) (int, error) {
	response, err := attestMethod.Call(ctx, transport, nodeID, rpc.LaneMetadata, &adminpb.AttestRequest{})
	return int(response.GetConfirmedReplicaCount()), err
}

func (s *Service) attestStores(_ context.Context, _ *adminpb.AttestRequest) (*adminpb.AttestResponse, error) {
	confirmedCount, err := s.AttestStores()
	s.Logger.Warn("an operator attested the stores", "confirmed_replicas", confirmedCount, "error", err)
	return &adminpb.AttestResponse{ConfirmedReplicaCount: uint32(confirmedCount)}, err
}
