package cluster

import (
	"cmp"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

// DefaultFeedRetentionMs is three days. It also applies while the setting is zero.
const DefaultFeedRetentionMs = 3 * 24 * 3600 * 1000

// ComputeFeedRetention returns how long a feed keeps an event. Events have the keys of deleted objects, so the retention
// is at most half of what erasure_period has beyond its minimum.
func ComputeFeedRetention(settings *clusterpb.Settings) time.Duration {
	const minLimitMs = 5000
	limitMs := max((settings.ErasurePeriodMs-ComputeMinErasurePeriodMs(settings))/2, minLimitMs)
	return Duration(min(cmp.Or(settings.FeedRetentionMs, DefaultFeedRetentionMs), limitMs))
}

// computeFeedDelayMs returns the time from the deletion of an object to that of its last event.
func (m *Map) computeFeedDelayMs() int64 {
	if !m.Header.HasFeeds {
		return 0
	}
	return ComputeFeedRetention(m.Settings()).Milliseconds()
}

// ComputeLocationErasurePeriodMs returns the part of erasure_period that feeds leave to extents and index stores.
func (m *Map) ComputeLocationErasurePeriodMs() int64 {
	return m.Settings().ErasurePeriodMs - m.computeFeedDelayMs()
}

// FindFeedCleaner returns the gateway that deletes expired segments, or nil.
func (m *Map) FindFeedCleaner() *clusterpb.Node {
	gateways := m.ListNodesInService((*clusterpb.Roles).GetGateway)
	if len(gateways) == 0 {
		return nil
	}
	return slices.MinFunc(gateways, func(a, b *clusterpb.Node) int { return cmp.Compare(a.Id, b.Id) })
}
