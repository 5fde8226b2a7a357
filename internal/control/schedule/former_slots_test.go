package schedule

import (
	"slices"
	"testing"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/release"
)

// newModelWithoutSpace returns a model in which no drive has space for a slot of group 1, the only one with data.
// spare is the report of a drive of the first site outside that group.
func newModelWithoutSpace(t *testing.T, version release.Version) (m *model, spare *clusterpb.DriveReport, slotBytes uint64) {
	m = newModel(t, 4, 3)
	header := m.Map.Header.CloneVT()
	header.ClusterVersion = uint32(version)
	m.apply(&clusterpb.MapUpdate{Header: header})
	m.addExtent(1, testDriveBytes)
	slotBytes = cluster.CountSlotBlocks(m.Summaries[1]) * drive.BlockSize
	for _, entity := range listByID(m.Map.Drives) {
		m.findReport(entity.Id).AvailableBytes = slotBytes / 2
		if m.Map.Nodes[entity.NodeId].Site == 0 && !slices.Contains(m.Map.Groups[1].DriveIds, entity.Id) {
			spare = m.findReport(entity.Id)
		}
	}
	return m, spare, slotBytes
}

// failFirstSlot fails the drive of slot 0 of group 1, and returns the slot's drive after the next plan.
func (m *model) failFirstSlot() uint64 {
	m.failDrives(m.Map.Groups[1].DriveIds[0])
	m.apply(&clusterpb.MapUpdate{Groups: m.planSlotChanges()})
	m.Summaries[1].Classes[0].SetMissingSlots(m.Map.Groups[1].RebuildingSlots())
	m.updateMembership()
	return m.Map.Groups[1].DriveIds[0]
}

func TestRebuildTakesTheSpaceOfFormerSlotsFromItsClusterVersion(t *testing.T) {
	for version, isExpected := range map[release.Version]bool{release.ReclaimedSlots - 1: false, release.ReclaimedSlots: true} {
		m, spare, slotBytes := newModelWithoutSpace(t, version)
		spare.FormerSlots = []*clusterpb.FormerSlot{{GroupId: 1, Slot: 3, Bytes: slotBytes, ReclaimableBytes: slotBytes}}
		isAssigned := m.failFirstSlot() == spare.Id
		if lacksSpace := m.Map.Drives[spare.Id].LacksRebuildSpace; isAssigned != isExpected || lacksSpace != isExpected {
			t.Errorf("version %d: isAssigned is %t and lacks_rebuild_space %t, expected %t", version, isAssigned, lacksSpace, isExpected)
		}
		spare.AvailableBytes = 2 * slotBytes
		if m.updateMembership(); m.Map.Drives[spare.Id].LacksRebuildSpace {
			t.Errorf("version %d: lacks_rebuild_space stays set although the rebuild fits", version)
		}
	}
}

func TestLostSlotReturnsToTheDriveThatStillHasItsFiles(t *testing.T) {
	m, spare, slotBytes := newModelWithoutSpace(t, release.ReclaimedSlots)
	spare.FormerSlots = []*clusterpb.FormerSlot{{GroupId: 1, Slot: 0, Bytes: slotBytes, ReclaimableBytes: slotBytes}}
	if actual := m.failFirstSlot(); actual != spare.Id || m.Map.Drives[spare.Id].LacksRebuildSpace {
		t.Errorf("the slot is on drive %x, expected %x without lacks_rebuild_space", actual, spare.Id)
	}
}

func TestBlockedRebuildMovesToAFullDriveThatCanReclaimSpace(t *testing.T) {
	m, spare, slotBytes := newModelWithoutSpace(t, release.ReclaimedSlots)
	m.Summaries[1].Classes[0].SetMissingSlots(erasure.SlotSetOf(0))
	for _, report := range []*clusterpb.DriveReport{spare, m.findReport(m.Map.Groups[1].DriveIds[0])} {
		report.AvailableBytes, report.Full = 0, true
	}
	spare.FormerSlots = []*clusterpb.FormerSlot{{GroupId: 2, Bytes: 2 * slotBytes, ReclaimableBytes: 2 * slotBytes}}
	for range 2 {
		m.updateMembership()
		m.growOnce()
	}
	if move := m.Map.Groups[1].Move; move.GetDestinationDriveId() != spare.Id || !m.Map.Drives[spare.Id].LacksRebuildSpace {
		t.Errorf("the move is {%v}, expected one to drive %x with lacks_rebuild_space", move, spare.Id)
	}
}
