package placement

import (
	"math/rand/v2"
	"testing"
)

func TestRebuildTimeCountsSharedSourceReadsOnce(t *testing.T) {
	computeSeconds := func(failedDriveCount int) float64 {
		scenario := Scenario{RepackGroupWidth: 96, DriveBytes: 1e12, FailedDriveCount: failedDriveCount, TrialCount: 1, RepairBytesPerSecond: 50e6}
		estimate, err := buildTopology(40, 1, 1).ComputeEstimate(scenario, rand.New(rand.NewPCG(1, 2)))
		if err != nil {
			t.Fatal(err)
		}
		return estimate.ScenarioRebuildTime.Seconds()
	}
	// A group has 32 of the 80 drives in each of two sites, so 40% of the second drive's slots share the reads of the first's.
	const expected = (1.6*54 + 2) / 78 / (55.0 / 79)
	if actual := computeSeconds(2) / computeSeconds(1); actual < expected-0.001 || actual > expected+0.001 {
		t.Errorf("two drives take %.3f times as long as one, expected %.3f", actual, expected)
	}
}
