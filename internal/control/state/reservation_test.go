package state

import (
	"testing"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/release"
)

func TestOutputIsReservedUntilItsSeal(t *testing.T) {
	for version, expected := range map[release.Version]uint64{release.Release040 - 1: 0, release.Release040: 1000} {
		s := newSmallStore(t)
		header := s.workingMap.Header.CloneVT()
		header.ClusterVersion = uint32(version)
		s.check(s.storeMapChange(s, &clusterpb.MapUpdate{Header: header}))
		requireReservedBytes := func(expected uint64) {
			s.reload()
			var actual uint64
			for _, class := range s.summaries[1].Classes {
				actual += class.ReservedBytes
			}
			if actual != expected {
				t.Errorf("cluster version %d: %d bytes are reserved, expected %d", version, actual, expected)
			}
		}
		s.expectCode(controlpb.Result_OK, buildAllocation(2, 1))
		allocation := buildAllocation(2, 1)
		allocation.GetAllocate().OutputBytes = 1000
		output := s.expectCode(controlpb.Result_OK, allocation).Extents[0]
		requireReservedBytes(expected)
		s.expectCode(controlpb.Result_OK, buildSeal(output.Id, erasure.DefaultGeometry(12), 1, 0))
		requireReservedBytes(0)
	}
}
