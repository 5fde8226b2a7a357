package control

import (
	"errors"
	"testing"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/pki"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/rpc"
)

func TestUndatedCertificateCannotReplaceRegisteredOne(t *testing.T) {
	const undatedID, otherID = 7, 8
	for name, test := range map[string]struct {
		clusterVersion release.Version
		registeredID   uint64
		expected       error
	}{
		"another is registered":           {release.Release040, otherID, ErrWithdrawn},
		"it is registered":                {release.Release040, undatedID, nil},
		"one without roles is registered": {release.Release040, pki.RolelessCertificateID, nil},
		"none is registered":              {release.Release040, 0, nil},
		"during the upgrade":              {release.Release040 - 1, otherID, nil},
	} {
		m := cluster.NewEmptyMap()
		m.Header = &clusterpb.Header{ClusterVersion: uint32(test.clusterVersion)}
		m.Nodes = map[uint32]*clusterpb.Node{1: {CertificateId: test.registeredID}}
		peer := rpc.Identity{NodeID: 1, Certificate: pki.Certificate{ID: undatedID}, Versions: release.Range{Newest: release.Release040}}
		if err := CheckMembership(m, peer); !errors.Is(err, test.expected) {
			t.Errorf("%s: error %v, expected %v", name, err, test.expected)
		}
	}
}
