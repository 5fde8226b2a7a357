package health

import (
	"slices"
	"testing"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/erasure"
)

func TestFullMarginsHaveTheOrderOfTheCodes(t *testing.T) {
	m := newModel()
	m.Groups[2] = &clusterpb.Group{Id: 2, DriveIds: slices.Repeat(m.group.DriveIds, 2)}
	redundancy := m.takeSnapshot().describeRedundancy()
	if !slices.Equal(redundancy.Codes, []string{"12+12", "6+6"}) || !slices.Equal(redundancy.FullMargins, []int{7, 4}) {
		t.Fatalf("the codes %v have the margins %v, expected 7 for 12+12 and 4 for 6+6", redundancy.Codes, redundancy.FullMargins)
	}
}

func TestUnmeasuredTwoSiteExtentIsInTheRepackBacklog(t *testing.T) {
	m := newModel()
	geometry, _ := erasure.TwoSiteGeometry(12, 0)
	m.class.Geometry = uint32(geometry)
	if capacity := m.takeSnapshot().DescribeStatus().Capacity; capacity.RepackBacklogExtents != 1 || capacity.RepackBacklogBytes != capacity.LiveBytes {
		t.Errorf("the capacity is %+v, expected all live bytes in the repack backlog", capacity)
	}
}

func TestStatusSaysWhyRewritesWaitAndWhetherTheyAreLate(t *testing.T) {
	m := newModel()
	geometry, _ := erasure.TwoSiteGeometry(12, 0)
	m.class.Geometry = uint32(geometry)
	if status := m.takeSnapshot().DescribeStatus(); status.Redundancy.UnmeasuredTwoSiteExtents != 1 || status.Capacity.RepackOverdue {
		t.Errorf("the status is %+v, expected one unmeasured extent and no late rewrite", status)
	}
	m.class.RepackReason, m.Status.OverdueWork = clusterpb.RepackReason_REENCODE, []*controlpb.OverdueWork{{Kind: controlpb.OverdueWork_REWRITE}}
	if status := m.takeSnapshot().DescribeStatus(); status.Redundancy.UnmeasuredTwoSiteExtents != 0 || !status.Capacity.RepackOverdue {
		t.Errorf("the status is %+v, expected no unmeasured extent and a late rewrite", status)
	}
}
