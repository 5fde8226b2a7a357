package schedule

import (
	"slices"
	"testing"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

// Below cluster version 5, a node has no certificate floor, and only this list withdraws the certificate.
func TestNewCertificateWithdrawsTheReplacedOneByItsID(t *testing.T) {
	for certificateID, expected := range map[uint64][]uint64{7: nil, 8: {7}} {
		merged := MergeConfiguration(&clusterpb.Node{CertificateId: 7}, &clusterpb.Node{CertificateId: certificateID})
		if !slices.Equal(merged.WithdrawnCertificateIds, expected) {
			t.Errorf("certificate %d withdraws %v, expected %v", certificateID, merged.WithdrawnCertificateIds, expected)
		}
	}
}
