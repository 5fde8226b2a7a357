package pki

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"strconv"
)

// RolelessCertificateID is the ID of every certificate without roles, as releases before 0.3.0 issued
// them. Such a certificate can therefore be withdrawn even if control has never seen it.
const RolelessCertificateID = 1

// Certificate is what the authority has signed about a node, apart from its ID.
type Certificate struct {
	// ID distinguishes the certificates of one node. It is not zero.
	ID uint64
	// Roles are those that the node may register with. They are the subject's organizational units.
	Roles []string
	// IssuedMs orders the certificates of one node. It is the subject's serial number, and zero before release 0.4.0.
	IssuedMs int64
}

func describeCertificate(leaf *x509.Certificate) Certificate {
	if len(leaf.Subject.OrganizationalUnit) == 0 {
		return Certificate{ID: RolelessCertificateID}
	}
	// The signature is excluded, because a holder can derive a second valid ECDSA signature from the first.
	digest := sha256.Sum256(leaf.RawTBSCertificate)
	issuedMs, _ := strconv.ParseInt(leaf.Subject.SerialNumber, 10, 64) // zero if absent
	return Certificate{ID: max(binary.BigEndian.Uint64(digest[:]), RolelessCertificateID+1), Roles: leaf.Subject.OrganizationalUnit, IssuedMs: issuedMs}
}

// DescribeCertificate describes the identity's own certificate.
func (c *Credentials) DescribeCertificate() Certificate { return describeCertificate(c.keyPair.Leaf) }
