package state

import (
	"testing"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/release"
)

func TestDamageOfMissingSlotIsRecordedFromItsClusterVersion(t *testing.T) {
	slots := erasure.SlotSetOf(4)
	for version, expected := range map[release.Version]erasure.SlotSet{release.Release030: {}, release.Release040: slots} {
		s := newSmallStore(t)
		s.workingMap.Header.ClusterVersion = uint32(version)
		sealed := s.sealProvisionally(s.execute(buildAllocation(1, 1)).Extents[0].Id, 5)
		damage := &controlpb.Damage{ExtentId: sealed.Id}
		damage.SetSlots(slots)
		s.execute(&controlpb.Command{Operation: &controlpb.Command_Hints{Hints: &controlpb.Hints{Damage: []*controlpb.Damage{damage}}}})
		row := s.list(cluster.DegradedExtents, 0, 10)[0]
		if actual := cluster.FindSlotsReportedAfter(row, sealed.Revision); actual != expected {
			t.Errorf("version %d: the reported slots are %v, expected %v", version, actual, expected)
		}
		row = s.expectCode(controlpb.Result_OK, buildUpdate(row, func(row *clusterpb.Extent) { row.SetMissingSlots(erasure.SlotSet{}) })).Extents[0]
		if len(row.DamageReports) != 0 {
			t.Errorf("version %d: the repaired row is {%v}, expected no reports", version, row)
		}
	}
}
