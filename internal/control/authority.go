package control

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/pki"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/rpc"
)

// Authorize implements rpc.Config.Authorize.
//
// A node's roles come from its certificate, which only the holder of the authority's key can issue, and
// never from what the node says about itself. The map withdraws authority: that of a removed node, of a
// replaced certificate, and of a binary that cannot run at the cluster version. Every node applies a
// withdrawal from the moment at which it has that map, and the control leader from the commit.
func (c *Client) Authorize(peer rpc.Identity, callers rpc.Callers) error {
	if peer.NodeID == pki.AdminNodeID {
		return nil
	}
	m := c.getNewestMap()
	if err := checkMembership(m, peer); err != nil {
		return err
	}
	if callers&(rpc.AnyNode|c.findGrantedRoles(m, peer)) == 0 {
		return fmt.Errorf("node %d lacks %v: %w", peer.NodeID, callers, ErrForbidden)
	}
	return nil
}

// getNewestMap returns the cached map or, if it is newer, that of the local control replica. A voter
// therefore knows of withdrawals after a restart, before any leader has answered.
func (c *Client) getNewestMap() *cluster.Map {
	m := c.Map()
	if machine := c.localMachine.Load(); machine != nil {
		if replicated := machine.Map(); replicated.Version > m.Version {
			return replicated
		}
	}
	return m
}

// findGrantedRoles returns the roles in the peer's certificate. One of an earlier release has none, and
// grants those with which its node is registered or, failing that, listed in the local cluster file.
func (c *Client) findGrantedRoles(m *cluster.Map, peer rpc.Identity) rpc.Callers {
	if len(peer.Certificate.Roles) > 0 {
		return rpc.ParseRoles(peer.Certificate.Roles)
	}
	if node := m.Nodes[peer.NodeID]; node != nil {
		return convertRoles(node.Roles)
	}
	return convertRoles(c.seeds[peer.NodeID].GetRoles())
}

func convertRoles(roles *clusterpb.Roles) (callers rpc.Callers) {
	if roles.GetGateway() {
		callers |= rpc.GatewayNodes
	}
	if roles.GetIndex() {
		callers |= rpc.IndexNodes
	}
	if roles.GetStorage() {
		callers |= rpc.StorageNodes
	}
	if roles.GetControl() {
		callers |= rpc.ControlNodes
	}
	return callers
}

// checkMembership returns an error if m has withdrawn all authority from peer.
func checkMembership(m *cluster.Map, peer rpc.Identity) error {
	switch node := m.Nodes[peer.NodeID]; {
	case node.GetState() == clusterpb.Node_REMOVED:
		return fmt.Errorf("node %s was removed from the cluster: %w", node.Name, ErrWithdrawn)
	case slices.Contains(node.GetWithdrawnCertificateIds(), peer.Certificate.ID):
		return fmt.Errorf("certificate %016x of node %s predates its removal or a newer certificate; delete it and run \"tristore init\": %w",
			peer.Certificate.ID, node.Name, ErrWithdrawn)
	}
	return checkVersion(m, peer.Versions)
}

// checkVersion refuses a binary that is too old. The cluster version only rises, so a stale map cannot
// cause a wrong refusal. Only the leader can tell that a binary is too new.
func checkVersion(m *cluster.Map, supported release.Range) error {
	if m.ClusterVersion() > supported.Newest {
		return newVersionError(m, supported)
	}
	return nil
}

func newVersionError(m *cluster.Map, supported release.Range) error {
	return fmt.Errorf("%w: the cluster is at version %d, and the binary supports %v", ErrUnsupportedVersion, m.ClusterVersion(), supported)
}

// authorizeHeartbeat refuses a heartbeat that claims more than the handshake and the grants prove, and
// drops the reports of roles that the node lacks.
func (l *leader) authorizeHeartbeat(m *cluster.Map, peer rpc.Identity, request *controlpb.HeartbeatRequest) error {
	known := m.Nodes[peer.NodeID]
	if err := checkMembership(m, peer); err != nil {
		if known.GetState() == clusterpb.Node_REMOVED { // An activation restores the drives that the node still has.
			l.liveness.recordHeartbeat(peer.NodeID, &controlpb.HeartbeatRequest{Drives: request.Drives})
		}
		return err
	}
	if !m.Supports(peer.Versions.Oldest) {
		return newVersionError(m, peer.Versions)
	}
	claimed := cmp.Or(request.Node, known)
	claimedRoles := convertRoles(claimed.GetRoles())
	// A simulated network has no certificates, so a new node there chooses its roles.
	if known != nil || peer.Certificate.ID != 0 {
		if missing := claimedRoles &^ l.config.Client.findGrantedRoles(m, peer); missing != 0 {
			return fmt.Errorf("the certificate of node %s does not grant the roles %v; delete it and run \"tristore init\": %w",
				claimed.Name, missing.ListRoles(), ErrForbidden)
		}
	}
	if claimed != nil && claimed.CertificateId != peer.Certificate.ID {
		return fmt.Errorf("node %s has certificate %016x and reports %016x: %w", claimed.Name, peer.Certificate.ID, claimed.CertificateId, ErrForbidden)
	}
	if claimedRoles&rpc.StorageNodes == 0 {
		request.Drives = nil
	}
	if claimedRoles&(rpc.IndexNodes|rpc.ControlNodes) == 0 {
		request.Contradiction = controlpb.Contradiction_CONTRADICTION_NONE
	}
	return nil
}

// mayReadSecrets reports whether the caller of a handler gets the secrets of the access keys.
func mayReadSecrets(ctx context.Context) bool {
	return rpc.Authorize(ctx, rpc.GatewayNodes|rpc.ControlNodes) == nil
}
