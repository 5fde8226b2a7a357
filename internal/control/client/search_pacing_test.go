package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/control"
)

func TestSearchesWithoutALeader(t *testing.T) {
	const duration, downTimeout = 2 * time.Minute, 5 * time.Second
	for _, test := range []struct {
		name              string
		nodeCount         int
		hasResponse       bool
		maxPause          time.Duration
		expectedWideDelay time.Duration
	}{
		{"small cluster", 12, true, control.RetryInterval, 5 * time.Second},
		{"large cluster", 1000, true, 2 * time.Second, 100 * time.Second},
		{"large cluster whose voters are gone", 1000, false, 2 * time.Second, 5 * time.Second},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var pacer searchPacer
				searchCount := 0
				for startTime := time.Now(); time.Since(startTime) < duration; searchCount++ {
					pacer.recordFailure(time.Now(), test.hasResponse, test.nodeCount, downTimeout)
					elapsed := time.Since(startTime)
					if expected := elapsed >= test.expectedWideDelay; pacer.isWide != expected {
						t.Fatalf("isWide is %v after %v, expected %v", pacer.isWide, elapsed, expected)
					}
					pause := time.Until(pacer.nextSearchTime)
					if limit := min(elapsed/2, test.maxPause); pause > limit {
						t.Fatalf("the pause after %v is %v, expected at most %v", elapsed, pause, limit)
					}
					time.Sleep(max(pause, control.RetryInterval))
				}
				if probeRate := float64(searchCount*test.nodeCount) / duration.Seconds(); probeRate > 750 {
					t.Errorf("a voter receives %.0f probes per second, expected at most 750", probeRate)
				}
			})
		})
	}
}
