package control

import (
	"context"
	"fmt"
	"slices"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/pki"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/rpc"
)

// ConvertRoles returns the callers that a node with roles belongs to.
func ConvertRoles(roles *clusterpb.Roles) (callers rpc.Callers) {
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

// CheckMembership returns an error if m has withdrawn all authority from peer.
func CheckMembership(m *cluster.Map, peer rpc.Identity) error {
	switch node := m.Nodes[peer.NodeID]; {
	case node.GetState() == clusterpb.Node_REMOVED:
		return fmt.Errorf("node %s was removed from the cluster: %w", node.Name, ErrWithdrawn)
	case slices.Contains(node.GetWithdrawnCertificateIds(), peer.Certificate.ID),
		peer.Certificate.ID != node.GetCertificateId() && peer.Certificate.IssuedMs < computeCertificateFloorMs(m, node):
		return fmt.Errorf("certificate %016x of node %s predates its removal or a newer certificate; delete it and run \"tristore init\": %w",
			peer.Certificate.ID, node.Name, ErrWithdrawn)
	}
	return CheckVersion(m, peer.Versions)
}

// computeCertificateFloorMs returns the earliest IssuedMs of a certificate that may replace the one of node. An undated
// certificate is known to be newer only than one without roles.
func computeCertificateFloorMs(m *cluster.Map, node *clusterpb.Node) int64 {
	if node.GetCertificateId() > pki.RolelessCertificateID {
		return max(node.CertificateFloorMs, 1)
	}
	return node.GetCertificateFloorMs()
}

// CheckVersion refuses a binary that is too old. The cluster version only rises, so a stale map cannot
// cause a wrong refusal. Only the leader can tell that a binary is too new.
func CheckVersion(m *cluster.Map, supported release.Range) error {
	if m.ClusterVersion() > supported.Newest {
		return NewVersionError(m, supported)
	}
	return nil
}

// CheckAdministratorVersion refuses a request of an admin command that is too old for m, and would omit steps that the
// cluster version requires. The error is ErrForbidden, which such a command reports instead of retrying.
func CheckAdministratorVersion(m *cluster.Map, peer rpc.Identity) error {
	if err := CheckVersion(m, peer.Versions); err != nil && peer.NodeID == pki.AdminNodeID {
		return fmt.Errorf("%w: %s; run the 'tristore admin' of release %s", ErrForbidden, err.Error(), release.Name)
	}
	return nil
}

// NewVersionError reports that the cluster version of m is not among the supported ones.
func NewVersionError(m *cluster.Map, supported release.Range) error {
	return fmt.Errorf("%w: the cluster is at version %d, and the binary supports %v", ErrUnsupportedVersion, m.ClusterVersion(), supported)
}

// MayReadSecrets reports whether the caller of a handler gets the secrets of the access keys.
func MayReadSecrets(ctx context.Context) bool {
	return rpc.Authorize(ctx, rpc.GatewayNodes|rpc.ControlNodes) == nil
}
