package admin

import (
	"context"
	"fmt"

	"github.com/tristore/tristore/internal/admin/adminpb"
	"github.com/tristore/tristore/internal/pki"
	"github.com/tristore/tristore/internal/rpc"
)

var attestMethod = rpc.NewMethod[adminpb.AttestRequest, adminpb.AttestResponse](801, "admin.Attest", rpc.AdminOnly)

// Attest assures a node that its index and control stores were not rolled back, and returns the
// number of replicas that this confirms. transport has the identity pki.AdminNodeID. It does not use
// the HTTP API, because a node that restarted without a control quorum knows no access key.
func Attest(ctx context.Context, transport *rpc.Transport, nodeID uint32, acceptDataLoss bool) (int, error) {
	response, err := attestMethod.Call(ctx, transport, nodeID, rpc.LaneMetadata, &adminpb.AttestRequest{AcceptDataLoss: acceptDataLoss})
	return int(response.GetConfirmedReplicaCount()), err
}

func (s *Service) attestStores(ctx context.Context, request *adminpb.AttestRequest) (*adminpb.AttestResponse, error) {
	if peer := rpc.PeerFromContext(ctx); peer != pki.AdminNodeID {
		return nil, fmt.Errorf("attest stores: the caller is node %d, expected the %q certificate", peer, pki.AdminName)
	}
	confirmedCount, err := s.AttestStores(request.AcceptDataLoss)
	s.Logger.Warn("an operator attested the stores", "confirmed_replicas", confirmedCount, "accept_data_loss", request.AcceptDataLoss, "error", err)
	return &adminpb.AttestResponse{ConfirmedReplicaCount: uint32(confirmedCount)}, err
}
