package health

import (
	"testing"

	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
)

func TestRepairProgressSeparatesShardsOfNodesThatAreDown(t *testing.T) {
	m := newModel()
	m.class.SetMissingSlots(erasure.SlotSetOf(0, 2, 5))
	m.markDown(3, 6)
	m.Status.RepairRate = 1
	actual := m.takeSnapshot().describeRepair()
	if actual.BacklogBytes != 3*drive.BlockSize || actual.BlockedBytes != 2*drive.BlockSize || actual.ETASeconds != 1 {
		t.Errorf("the progress is %+v, expected a backlog of 3 blocks, 2 of them blocked, and an ETA of 1 s", actual)
	}
}
