package cluster

import (
	"cmp"
	"fmt"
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

// CheckFeedRetention refuses a change from current to next that cuts the retention of feeds as a side effect, or that raises
// feed_retention beyond its limit. Only a shorter erasure_period may cut it, because that asks for the erasure of the events.
func CheckFeedRetention(current, next *clusterpb.Settings) error {
	requestedMs, retention := cmp.Or(next.FeedRetentionMs, DefaultFeedRetentionMs), ComputeFeedRetention(next)
	isRaised := requestedMs > cmp.Or(current.FeedRetentionMs, DefaultFeedRetentionMs)
	isCutByErasure := next.ErasurePeriodMs < current.ErasurePeriodMs && ComputeMinErasurePeriodMs(next) <= ComputeMinErasurePeriodMs(current)
	if retention == Duration(requestedMs) || isCutByErasure || !isRaised && retention >= ComputeFeedRetention(current) {
		return nil
	}
	return fmt.Errorf("with these settings, erasure_period would limit feed_retention to %v, expected %v: also set erasure_period to at least %v, or a shorter feed_retention",
		retention, Duration(requestedMs), Duration(ComputeMinErasurePeriodMs(next)+2*requestedMs))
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
