package cluster

import (
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

func TestErasureCycleLeavesAnEighthForRewrites(t *testing.T) {
	for _, test := range []struct{ period, quarantine, collectionInterval, expectedDeadline time.Duration }{
		{2 * time.Minute, 10 * time.Second, 3 * time.Second, 11 * time.Second},
		{time.Hour, time.Minute, 2*time.Minute + 30*time.Second, 6 * time.Minute},
		{720 * time.Hour, 24 * time.Hour, time.Minute, 84*time.Hour - 30*time.Second},
	} {
		settings := &clusterpb.Settings{
			ErasurePeriodMs: test.period.Milliseconds(), QuarantinePeriodMs: test.quarantine.Milliseconds(), CollectionIntervalMs: test.collectionInterval.Milliseconds(),
		}
		if deadline := ComputeRewriteDeadline(clusterpb.RepackReason_ERASE, settings); deadline != test.expectedDeadline {
			t.Errorf("erasure_period %v leaves %v for rewrites, expected %v", test.period, deadline, test.expectedDeadline)
		}
	}
}

func TestErasureCycleOfAPeriodBelowTheMinimumIsNotShortened(t *testing.T) {
	settings := &clusterpb.Settings{ErasurePeriodMs: 30_000, QuarantinePeriodMs: 3000, CollectionIntervalMs: 2000}
	if cycleMs := ComputeErasureCycleMs(settings); cycleMs != 12_000 {
		t.Errorf("the cycle is %d ms, expected 12000", cycleMs)
	}
}
