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
		registeredID uint64
		expected     error
	}{
		"another is registered":           {otherID, ErrWithdrawn},
		"it is registered":                {undatedID, nil},
		"one without roles is registered": {pki.RolelessCertificateID, nil},
		"none is registered":              {0, nil},
	} {
		m := cluster.NewEmptyMap()
		m.Nodes = map[uint32]*clusterpb.Node{1: {CertificateId: test.registeredID}}
		peer := rpc.Identity{NodeID: 1, Certificate: pki.Certificate{ID: undatedID}, Versions: release.Range{Newest: release.Release040}}
		if err := CheckMembership(m, peer); !errors.Is(err, test.expected) {
			t.Errorf("%s: error %v, expected %v", name, err, test.expected)
		}
	}
}
