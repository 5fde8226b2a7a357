package server

import (
	"cmp"
	"fmt"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/rpc"
)

// authorizeHeartbeat refuses a heartbeat that claims more than the handshake and the grants prove, and
// drops the reports of roles that the node lacks.
func (l *leader) authorizeHeartbeat(m *cluster.Map, peer rpc.Identity, request *controlpb.HeartbeatRequest) error {
	known := m.Nodes[peer.NodeID]
	if err := control.CheckMembership(m, peer); err != nil {
		if known.GetState() == clusterpb.Node_REMOVED { // An activation restores the drives that the node still has.
			l.liveness.recordHeartbeat(peer.NodeID, &controlpb.HeartbeatRequest{Drives: request.Drives})
		}
		return err
	}
	if !m.Supports(peer.Versions.Oldest) {
		return control.NewVersionError(m, peer.Versions)
	}
	claimed := cmp.Or(request.Node, known)
	claimedRoles := control.ConvertRoles(claimed.GetRoles())
	// A simulated network has no certificates, so a new node there chooses its roles.
	if known != nil || peer.Certificate.ID != 0 {
		if missing := claimedRoles &^ l.config.Client.FindGrantedRoles(m, peer); missing != 0 {
			return fmt.Errorf("the certificate of node %s does not grant the roles %v; delete it and run \"tristore init\": %w",
				claimed.Name, missing.ListRoles(), control.ErrForbidden)
		}
	}
	if claimed != nil && claimed.CertificateId != peer.Certificate.ID {
		return fmt.Errorf("node %s has certificate %016x and reports %016x: %w", claimed.Name, peer.Certificate.ID, claimed.CertificateId, control.ErrForbidden)
	}
	request.CertificateIssuedMs = peer.Certificate.IssuedMs
	if claimedRoles&rpc.StorageNodes == 0 {
		request.Drives = nil
	}
	if claimedRoles&(rpc.IndexNodes|rpc.ControlNodes) == 0 {
		request.Contradiction = controlpb.Contradiction_CONTRADICTION_NONE
	}
	return nil
}
