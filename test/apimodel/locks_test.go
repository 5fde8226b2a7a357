package apimodel

import "testing"

func TestOnlyAnOutageDuringARetentionExtendsIt(t *testing.T) {
	// The retention begins at 91 s at the earliest, and ends at 102 s at the latest.
	const retainUntilMs, nowMs = 100_000, 1_000_000
	for name, test := range map[string]struct {
		outages         []outage
		expectedDelayMs int64
	}{
		"before its start":               {[]outage{{10_000, 90_000}}, 0},
		"before the first write":         {[]outage{{0, 92_000}}, 1000 + 2000},
		"during it":                      {[]outage{{95_000, 125_000}}, 30_000 + 2000},
		"during its extension":           {[]outage{{95_000, 125_000}, {130_000, 140_000}}, 32_000 + 12_000},
		"before its end can be recorded": {[]outage{{103_000, 113_000}}, 10_000 + 2000},
		"after its end":                  {[]outage{{105_000, 999_000}}, 0},
	} {
		w := &Workload{maxClockError: defaultMaxClockError, outages: test.outages}
		if delayMs := w.computeRetentionDelayMs(lock{retainUntilMs: retainUntilMs}, nowMs); delayMs != test.expectedDelayMs {
			t.Errorf("%s: the delay is %d ms, expected %d ms", name, delayMs, test.expectedDelayMs)
		}
	}
}
