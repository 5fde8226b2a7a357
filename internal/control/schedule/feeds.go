package schedule

import (
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/release"
)

// PlanFeeds updates the fields of header that concern feeds.
//
// The deletion of a segment is later than that of the objects which it names. An erasure request therefore
// starts again once the feeds have deleted all events from before it.
func PlanFeeds(o *Observation, header *clusterpb.Header) {
	if header.Settings.FeedRetentionMs == 0 && o.Map.Supports(release.Feeds) {
		header.Settings.FeedRetentionMs = cluster.DefaultFeedRetentionMs
	}
	for _, bucket := range o.Map.Buckets {
		header.HasFeeds = header.HasFeeds || bucket.Feed != nil
	}
	if !header.ErasureWaitsForFeeds {
		return
	}
	for _, report := range o.getCurrentHeartbeat(o.Map.FindFeedCleaner().GetId()).GetErasureReports() {
		if report.Kind == clusterpb.ErasureReport_FEEDS && cluster.DiscardFutureTime(report.ErasedBeforeMs, o.NowMs) >= header.ErasureRequestedMs {
			header.ErasureWaitsForFeeds, header.ErasureRequestedMs = false, o.NowMs+cluster.ErasureRequestDelay.Milliseconds()
			header.CheckpointRequestedMs = header.ErasureRequestedMs
		}
	}
}
