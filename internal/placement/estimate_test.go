package placement

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tristore/tristore/internal/erasure"
)

func TestRebuildTimeCountsSharedSourceReadsOnce(t *testing.T) {
	computeSeconds := func(failedDriveCount int) float64 {
		scenario := Scenario{RepackGroupWidth: 96, DriveBytes: 1e12, FailedDriveCount: failedDriveCount, TrialCount: 1, RepairBytesPerSecond: 50e6}
		estimate, err := buildTopology(40, 1, 1).ComputeEstimate(scenario, rand.New(rand.NewPCG(1, 2)))
		if err != nil {
			t.Fatal(err)
		}
		return estimate.OutageRebuild.Seconds
	}
	// A group has 64 of the 80 drives of two sites, so 80% of the second drive's slots share the reads of the first's.
	const expected = (1.2*54 + 2.4) / 78 / (55.0 / 79)
	if actual := computeSeconds(2) / computeSeconds(1); actual < expected-0.001 || actual > expected+0.001 {
		t.Errorf("two drives take %.3f times as long as one, expected %.3f", actual, expected)
	}
}

func TestRebuildTimesFollowTheirBottleneck(t *testing.T) {
	const terabyte = 1e12
	model := rebuildModel{
		Scenario: Scenario{DriveBytes: terabyte, RepairBytesPerSecond: 50e6}, geometry: erasure.DefaultGeometry(36),
		driveCount: 9000, machineCount: 1000, slotsPerDrive: 8, largestSlotBytes: terabyte / 8,
	}
	requireSeconds := func(name string, actual Rebuild, expected float64) {
		t.Helper()
		if math.Abs(actual.Seconds/expected-1) > 0.001 {
			t.Errorf("%s: %.0f s, expected %.0f", name, actual.Seconds, expected)
		}
	}
	requireSeconds("one drive, by its largest slot", model.estimateFromTriples(1), terabyte/8/50e6)
	requireSeconds("a site, by its drives", model.estimateSite(), terabyte/50e6)
	model.LinkBytesPerSecond = 30e6
	requireSeconds("one drive, by the destination's link", model.estimateFromTriples(1), terabyte/8/30e6)
	requireSeconds("a site, by its machines' links", model.estimateSite(), 9*terabyte/30e6)
	model.InterSiteBytesPerSecond = 1e9
	requireSeconds("a site, by the inter-site links", model.estimateSite(), 1500*terabyte/1e9)
	requireSeconds("150 drives, by the inter-site links", model.estimateFromTriples(150), 75*terabyte/1e9)
	if actual := model.estimateInOutage(150).InterSiteBytesPerSecond; actual > 1e9 {
		t.Errorf("the outage needs %v bytes per second between sites, expected at most the limit of 1e9", actual)
	}
}
