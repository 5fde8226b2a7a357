package schedule

import (
	"testing"

	"github.com/tristore/tristore/internal/control/controlpb"
)

// Each drive has space for one slot of an output. All groups use the same twelve drives.
func TestCompactionStartsOnlyOutputsThatFitIntoTheReserve(t *testing.T) {
	m := newModel(t, 4, 1)
	for driveID := range m.Map.Drives {
		report := m.findReport(driveID)
		report.CapacityBytes, report.AvailableBytes = 1<<40, (256+150)<<20
	}
	var previous *Allocator
	for _, step := range []struct {
		outputBytes   uint64
		expectedCount int
	}{{1200 << 20, 0}, {600 << 20, 1}, {600 << 20, 0}, {150 << 20, 1}} {
		m.NowMs += 2 * reservationPeriodMs
		allocator := NewAllocator(m.Observation, m.random)
		allocator.InheritReservations(previous)
		groupIDs := allocator.ChooseGroups(&controlpb.Allocation{Count: 1, RepackWidth: 12, UseReserve: true, OutputBytes: step.outputBytes})
		if len(groupIDs) != step.expectedCount {
			t.Errorf("an output of %d bytes got groups %v, expected %d", step.outputBytes, groupIDs, step.expectedCount)
		}
		previous = allocator
	}
}
