package schedule

import (
	"maps"
	"testing"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/control/controlpb"
)

// fillWideGroups adds extents of dataBytes where the allocator puts repacked ones, until the mean drive has that fill.
func (m *model) fillWideGroups(dataBytes uint64, targetFill float64) {
	for fill := 0.0; fill < targetFill; fill, _ = m.measureFill() {
		request := &controlpb.Allocation{Count: 1, RepackWidth: uint32(m.Map.FindRepackWidth()), NeedsHeadroom: true}
		groupIDs := NewAllocator(m.Observation, m.random).ChooseGroups(request)
		if len(groupIDs) == 0 {
			m.t.Fatalf("no group has headroom at a mean fill of %.3f", fill)
		}
		m.addExtent(groupIDs[0], dataBytes)
	}
}

func TestWideGroupsFollowGrowthAndFillDrivesEvenly(t *testing.T) {
	m := newModel(t, 22, 2)
	requireWidths := func(expected ...int) {
		t.Helper()
		m.completeGrowth()
		widths := map[int]bool{}
		for group := range maps.Values(m.Map.Groups) {
			if cluster.IsWideGroup(group) {
				widths[len(group.DriveIds)] = true
			}
		}
		if len(widths) != len(expected) || len(expected) > 0 && m.Map.FindRepackWidth() != expected[len(expected)-1] {
			t.Fatalf("the wide groups have the widths %v, expected %v", widths, expected)
		}
	}
	m.addNodes(1, 2, testDriveBytes)
	requireWidths(63)
	m.fillWideGroups(50e9, 0.7)
	m.addNodes(11, 2, testDriveBytes)
	requireWidths(63, 96)
	m.fillWideGroups(50e9, 0.85)
	m.completeGrowth()
	_, deviation := m.measureFill()
	t.Logf("the largest deviation from the mean fill is %.3f", deviation)
	if deviation > 0.08 {
		t.Errorf("a drive deviates by %.3f from the mean fill, expected at most 0.08", deviation)
	}
	for _, groupID := range NewAllocator(m.Observation, m.random).ChooseGroups(&controlpb.Allocation{Count: 200}) {
		if cluster.IsWideGroup(m.Map.Groups[groupID]) {
			t.Fatalf("a gateway got the wide group %d", groupID)
		}
	}
}
