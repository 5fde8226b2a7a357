package admin

import (
	"context"
	"fmt"

	"github.com/tristore/tristore/internal/admin/adminpb"
	"github.com/tristore/tristore/internal/pki"
	"github.com/tristore/tristore/internal/rpc"
)

var attestMethod = rpc.NewMethod[rpc.Empty, adminpb.AttestResponse](801, "admin.Attest", rpc.AdminOnly)

// Attest assures a node that its index and control stores were not rolled back, and returns the
// number of replicas that this confirms. transport has the identity pki.AdminNodeID. It does not use
// the HTTP API, because a node that restarted without a control quorum knows no access key.
func Attest(ctx context.Context, transport *rpc.Transport, nodeID uint32) (int, error) {
	response, err := attestMethod.Call(ctx, transport, nodeID, rpc.LaneMetadata, &rpc.Empty{})
	return int(response.GetConfirmedReplicaCount()), err
}

func (s *Service) attestStores(ctx context.Context, _ *rpc.Empty) (*adminpb.AttestResponse, error) {
	if peer := rpc.PeerFromContext(ctx); peer != pki.AdminNodeID {
		return nil, fmt.Errorf("attest stores: the caller is node %d, expected the %q certificate", peer, pki.AdminName)
	}
	confirmedCount, err := s.AttestStores()
	s.Logger.Warn("an operator attested the stores", "confirmed_replicas", confirmedCount, "error", err)
	return &adminpb.AttestResponse{ConfirmedReplicaCount: uint32(confirmedCount)}, err
}
