package control

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestClockDecreasesOnlyWithItsTimeEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clock, start := NewClock(time.Now), time.Now()
		earlierNs := start.Add(-time.Second).UnixNano()
		requireTime := func(expected time.Time) {
			t.Helper()
			if actual := clock.Now(); !actual.Equal(expected) {
				t.Fatalf("the time is %v, expected %v", actual, expected)
			}
		}
		clock.SetTime(start.UnixNano(), 1)
		clock.Adjust(earlierNs, earlierNs, 1)
		requireTime(start)
		time.Sleep(3 * time.Second)
		requireTime(start.Add(2 * time.Second))
		clock.Adjust(earlierNs, earlierNs, 2)
		requireTime(time.Unix(0, earlierNs))
	})
}
