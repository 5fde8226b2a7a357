package gc

import (
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

func TestPlanAction(t *testing.T) {
	const collectableEpoch = 7
	now := time.UnixMilli(1_800_000_000_000)
	buildQuarantined := func(age time.Duration, blockCount uint32) *clusterpb.Extent {
		return &clusterpb.Extent{State: clusterpb.Extent_QUARANTINED, QuarantinedMs: now.Add(-age).UnixMilli(), BlockCount: blockCount}
	}
	for name, test := range map[string]struct {
		row      *clusterpb.Extent
		expected action
	}{
		"absent":                       {nil, actionNone},
		"open":                         {&clusterpb.Extent{}, actionNone},
		"sealed":                       {&clusterpb.Extent{State: clusterpb.Extent_SEALED, Epoch: collectableEpoch}, actionReclaim},
		"renewed after the listing":    {&clusterpb.Extent{State: clusterpb.Extent_SEALED, Epoch: collectableEpoch + 1}, actionNone},
		"in quarantine":                {buildQuarantined(time.Hour-time.Millisecond, 1), actionNone},
		"empty and in quarantine":      {buildQuarantined(time.Minute, 0), actionNone},
		"at the end of the quarantine": {buildQuarantined(time.Hour, 1), actionEndQuarantine},
		"start slightly ahead":         {buildQuarantined(-time.Second, 1), actionNone},
		"start far ahead":              {buildQuarantined(-2*time.Hour, 1), actionRestartQuarantine},
	} {
		if actual := planAction(test.row, collectableEpoch, now, time.Hour, nil); actual != test.expected {
			t.Errorf("%s: the action is %d, expected %d", name, actual, test.expected)
		}
	}
}
