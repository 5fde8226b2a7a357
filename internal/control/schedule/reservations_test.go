package schedule

import (
	"testing"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
)

// fillDrivesToReserve leaves 150 MiB of each drive for compaction.
func (m *model) fillDrivesToReserve() {
	for driveID := range m.Map.Drives {
		report := m.findReport(driveID)
		report.CapacityBytes, report.AvailableBytes = 1<<40, (256+150)<<20
	}
}

// Each drive has space for one slot of an output. All groups use the same twelve drives.
func TestCompactionStartsOnlyOutputsThatFitIntoTheReserve(t *testing.T) {
	m := newModel(t, 4, 1)
	m.fillDrivesToReserve()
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

// The drives have space for one output, of which nothing has been written yet.
func TestUnfinishedOutputKeepsItsReservation(t *testing.T) {
	for name, test := range map[string]struct {
		delayMs      int64
		isSameLeader bool
	}{"running output": {10_000, true}, "slow output": {120_000, true}, "new control leader": {1000, false}} {
		t.Run(name, func(t *testing.T) {
			m := newModel(t, 4, 1)
			m.fillDrivesToReserve()
			request := &controlpb.Allocation{Count: 1, RepackWidth: 12, UseReserve: true, OutputBytes: 600 << 20}
			previous := NewAllocator(m.Observation, m.random)
			firstIDs := previous.ChooseGroups(request)
			if len(firstIDs) != 1 {
				t.Fatal("the first output got no group")
			}
			m.Summaries[firstIDs[0]] = &clusterpb.GroupSummary{Classes: []*clusterpb.ExtentClass{{ExtentCount: 1, ReservedBytes: request.OutputBytes}}}
			m.NowMs += test.delayMs
			allocator := NewAllocator(m.Observation, m.random)
			if test.isSameLeader {
				allocator.InheritReservations(previous)
			}
			if groupIDs := allocator.ChooseGroups(request); len(groupIDs) > 0 {
				t.Errorf("the second output got groups %v, expected none", groupIDs)
			}
			if request.OutputBytes /= 4; len(allocator.ChooseGroups(request)) != 1 {
				t.Errorf("an output of %d bytes got no group, although it fits", request.OutputBytes)
			}
		})
	}
}
