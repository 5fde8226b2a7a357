package schedule

import (
	"slices"
	"testing"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
)

func TestMoveKeepsFormerDriveForProvisionalSeal(t *testing.T) {
	m := newModel(t, 12, 3)
	class := &clusterpb.ExtentClass{ExtentCount: 1}
	m.Summaries[1] = &clusterpb.GroupSummary{Classes: []*clusterpb.ExtentClass{class}}
	former := &clusterpb.FormerDrive{Slot: 2, DriveId: m.Map.Groups[1].DriveIds[2]}
	m.Map.Drives[former.DriveId].State = clusterpb.Drive_DRAINING
	applyPlans := func() *clusterpb.Group {
		for range 2 {
			m.apply(&clusterpb.MapUpdate{Groups: m.planGrowth()})
			m.apply(&clusterpb.MapUpdate{Groups: m.planSlotChanges()})
		}
		return m.Map.Groups[1]
	}
	if group := applyPlans(); group.Move == nil {
		t.Fatalf("without a seal, the group is {%v}, expected a pending move", group)
	}
	class.HasProvisionalSeal = true
	if group := applyPlans(); group.DriveIds[2] == former.DriveId || !slices.ContainsFunc(group.FormerDrives, former.EqualVT) {
		t.Fatalf("with a provisional seal, the group is {%v}, expected former drive {%v}", group, former)
	}
	class.HasProvisionalSeal = false
	class.State = clusterpb.Extent_SEALED
	if group := applyPlans(); len(group.FormerDrives) > 0 {
		t.Errorf("after the final seal, the former drives are %v, expected none", group.FormerDrives)
	}
}

// Site 1 was down at the provisional seal, and returns with drives that fail to mount. Site 2 has one shard left.
func TestSlotIsKeptWhileProvisionalSealWaitsForItsDrive(t *testing.T) {
	m := newModel(t, 12, 3)
	group := m.Map.Groups[1]
	twoSites, _ := erasure.TwoSiteGeometry(12, 0)
	class := &clusterpb.ExtentClass{HasProvisionalSeal: true, Geometry: uint32(twoSites), ExtentCount: 1, BlockCount: 1}
	class.SetMissingSlots(twoSites.Slots().Without(2))
	m.Summaries[1] = &clusterpb.GroupSummary{Classes: []*clusterpb.ExtentClass{class}}
	m.failDrives(group.DriveIds[1], group.DriveIds[4], group.DriveIds[7], group.DriveIds[10])
	if slices.ContainsFunc(m.planSlotChanges(), func(planned *clusterpb.Group) bool { return planned.Id == group.Id }) {
		t.Error("the group loses the only drives that could restore its extent")
	}
}
