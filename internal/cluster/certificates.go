package cluster

import (
	"cmp"
	"slices"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/pki"
)

// WithdrawCertificate modifies node so that the certificate has no authority, whatever the node's state.
func WithdrawCertificate(node *clusterpb.Node, certificateID uint64) {
	if !slices.Contains(node.WithdrawnCertificateIds, certificateID) {
		node.WithdrawnCertificateIds = append(node.WithdrawnCertificateIds, certificateID)
	}
}

// RestoreCertificate reverts WithdrawCertificate.
func RestoreCertificate(node *clusterpb.Node, certificateID uint64) {
	node.WithdrawnCertificateIds = slices.DeleteFunc(node.WithdrawnCertificateIds, func(id uint64) bool { return id == certificateID })
}

// GetLastCertificateID assumes that a node that has reported no certificate has one of an earlier release.
func GetLastCertificateID(node *clusterpb.Node) uint64 {
	return cmp.Or(node.GetCertificateId(), pki.RolelessCertificateID)
}
