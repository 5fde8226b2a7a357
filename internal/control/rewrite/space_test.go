package rewrite

import (
	"testing"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
)

// addExtentWithoutSite adds an extent that omits site 0, and returns its geometry.
func (f *fixture) addExtentWithoutSite(reason clusterpb.RepackReason) erasure.Geometry {
	geometry, err := erasure.TwoSiteGeometry(width, 0)
	if err != nil {
		f.t.Fatal(err)
	}
	f.addExtents(1, reason, 1)
	f.rows[1][len(f.rows[1])-1].Geometry = uint32(geometry)
	f.view.Summaries[1].Classes[reason].Geometry = uint32(geometry)
	return geometry
}

func TestCompactionAddsNoShardToAFullSite(t *testing.T) {
	for fullDriveID, keepsGeometry := range map[uint64]bool{1: true, 2: false} {
		runWithQueue(t, 12, 1, func(f *fixture) {
			f.view.Map.Drives[fullDriveID].Full = true
			expected := f.addExtentWithoutSite(compact)
			if !keepsGeometry {
				expected = 0
			}
			lease := f.leaseBatch(1)
			request, isAllowed := PlanAllocation(f.view.Map, lease.Reason, erasure.Geometry(lease.OutputGeometry))
			if len(lease.Inputs) != 1 || !isAllowed || request.Geometry != expected {
				t.Errorf("with drive %d full, the lease is %v and the request %+v, expected the geometry %#x", fullDriveID, lease, request, uint32(expected))
			}
		})
	}
}

func TestReencodingLeavesSpaceForClients(t *testing.T) {
	const percentBytes = 1 << 40
	for _, test := range []struct {
		clientPercent, quarantinedPercent uint64
		expectedInputCount                int
	}{{20, 40, 1}, {10, 12, 0}, {10, 8, 1}, {1, 0, 1}} {
		runWithQueue(t, 12, 1, func(f *fixture) {
			geometry := f.addExtentWithoutSite(reencode)
			f.view.Space[1] = SiteSpace{CapacityBytes: 100 * percentBytes, ClientBytes: test.clientPercent * percentBytes}
			f.view.Summaries[1].Classes = append(f.view.Summaries[1].Classes, &clusterpb.ExtentClass{
				State: clusterpb.Extent_QUARANTINED, Geometry: uint32(geometry), BlockCount: test.quarantinedPercent * percentBytes / drive.BlockSize / 4,
			})
			if count := len(f.leaseBatch(1).Inputs); count != test.expectedInputCount {
				t.Errorf("%+v: the lease has %d inputs", test, count)
			}
		})
	}
}
