package placement

import (
	"math/rand/v2"
	"testing"
)

func TestRepackWidthFollowsMachineCount(t *testing.T) {
	for machineCount, expected := range map[int]int{22: 24, 23: 63, 33: 63, 34: 96, 49: 96, 50: 144} {
		if _, actual := buildTopology(machineCount, 3, 1).ChooseGroupWidths(0, 0); actual != expected {
			t.Errorf("%d machines per site give the width %d, expected %d", machineCount, actual, expected)
		}
	}
	if buildTopology(4, 5, 1).CheckRepackWidth(63) == nil || buildTopology(3, 7, 1).CheckRepackWidth(63) != nil {
		t.Error("the width 63 does not need exactly 21 drives per site")
	}
}

func TestRiskOfWideAndIngestGroupsTogether(t *testing.T) {
	scenario := Scenario{DriveBytes: 1e12, FailedDriveCount: 150, TrialCount: 1, RepairBytesPerSecond: 1}
	estimate, err := buildTopology(300, 10, 1).ComputeEstimate(scenario, rand.New(rand.NewPCG(1, 2)))
	if risk := estimate.FormulaRisk.AnyUnreadable + estimate.IngestRisk.AnyUnreadable; err != nil || risk > 0.001 {
		t.Errorf("the risk is %g and the error %v, expected at most 0.001", risk, err)
	}
}
