package state

import (
	"testing"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/release"
)

func TestRequestedScrubIncludesAnExtentThatIsQuarantinedBeforeItsTurn(t *testing.T) {
	s := newSmallStore(t)
	row := s.expectCode(controlpb.Result_OK, buildAllocation(2, 1)).Extents[0]
	row = s.expectCode(controlpb.Result_OK, buildSeal(row.Id, erasure.DefaultGeometry(12), 10, 0)).Extents[0]
	s.nowMs += 2000
	s.expectCode(controlpb.Result_OK, buildUpdate(row, func(row *clusterpb.Extent) { row.State = clusterpb.Extent_QUARANTINED }))
	header := s.Map().Header
	header.ClusterVersion, header.ScrubRequestedMs = uint32(release.SalvagedShards), s.nowMs-1000

	oldestMs, err := Lister{Reader: s, Map: s.Map(), NowMs: s.nowMs}.FindOldestScrub()
	if due := s.list(cluster.UnscrubbedExtents, 0, 10); err != nil || oldestMs != row.SealedMs || len(due) != 1 {
		t.Errorf("%d extents are due, and the oldest scrub is at %d with the error %v, expected 1 and %d", len(due), oldestMs, err, row.SealedMs)
	}
}
