package schedule

import (
	"testing"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/release"
)

func TestMoveWaitsForAQuarantinedLostStripeOnlyIfItsCopyCanEnd(t *testing.T) {
	for version, isExpected := range map[release.Version]bool{release.SalvagedShards - 1: true, release.SalvagedShards: false} {
		m, spare, _ := newModelWithoutSpace(t, version)
		class := m.Summaries[1].Classes[0]
		class.State, class.Unrecoverable = clusterpb.Extent_QUARANTINED, true
		group := m.Map.Groups[1].CloneVT()
		group.Move = &clusterpb.SlotMove{Id: group.Generation, DestinationDriveId: spare.Id}
		if actual := m.isMoveComplete(group); actual != isExpected {
			t.Errorf("version %d: isMoveComplete is %t without a copy, expected %t", version, actual, isExpected)
		}
	}
}

func TestBlockedRebuildOfALostStripeMovesOnlyIfItsCopyCanEnd(t *testing.T) {
	for version, isExpected := range map[release.Version]bool{release.SalvagedShards - 1: false, release.SalvagedShards: true} {
		m, spare, slotBytes := newModelWithoutSpace(t, version)
		spare.AvailableBytes = testDriveBytes/10 + 2*slotBytes
		m.Summaries[1].Classes[0].SetMissingSlots(erasure.SlotSetOf(0))
		m.Summaries[1].Classes[0].Unrecoverable = true
		source := m.findReport(m.Map.Groups[1].DriveIds[0])
		source.AvailableBytes, source.Full = 0, true
		m.updateMembership()
		m.growOnce()
		if actual := m.Map.Groups[1].Move != nil; actual != isExpected {
			t.Errorf("version %d: hasMove is %t, expected %t", version, actual, isExpected)
		}
	}
}
