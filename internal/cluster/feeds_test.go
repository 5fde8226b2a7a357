package cluster

import (
	"testing"
	"time"
)

func TestFeedRetentionIsPartOfTheErasurePeriod(t *testing.T) {
	const day = 24 * time.Hour
	for period, expected := range map[time.Duration]time.Duration{30 * day: 3 * day, 5 * day: day, 3 * day: 5 * time.Second} {
		m := NewEmptyMap()
		m.Header.Settings = DefaultSettings()
		m.Settings().ErasurePeriodMs = period.Milliseconds()
		nowMs := (100 * day).Milliseconds()
		cutoffMs := m.ComputeErasureCutoff(nowMs)
		m.Header.HasFeeds = true
		if retention := ComputeFeedRetention(m.Settings()); retention != expected {
			t.Errorf("erasure_period %v gives the retention %v, expected %v", period, retention, expected)
		}
		if advance := Duration(m.ComputeErasureCutoff(nowMs) - cutoffMs); advance != expected || Duration(m.ComputeLocationErasurePeriodMs()) != period-expected {
			t.Errorf("erasure_period %v: feeds advance the cutoff by %v, and leave %d ms; expected %v less", period, advance, m.ComputeLocationErasurePeriodMs(), expected)
		}
	}
}
