package writer

import "time"

const (
	// minBacklogDelay is the queue delay from which a small two-site stripe shows a backlog.
	minBacklogDelay = 40 * time.Millisecond
	// maxRequeuedStripeBytes keeps the records that have waited longest from waiting for the bytes of all later ones.
	maxRequeuedStripeBytes = 2 << 20
)

// hasBacklogLocked reports whether small records are being written again, or wait in the queues of two
// sites. The loss of a site puts 1.8 times the bytes on each remaining storage node, so bulk records then
// yield: they join no small stripe, and are paced below the recent rate. See journal/site-outage.md.
func (w *Writer) hasBacklogLocked(now time.Time) bool {
	small := &w.small
	switch {
	case len(small.queue) > 0 && small.queue[0].isRequeued:
		return true
	case small.extent == nil:
		return false
	case len(small.extent.inFlight) > 0 && small.extent.inFlight[0].records[0].isRequeued:
		return true
	}
	_, hasTwoSites := small.extent.geometry.ExcludedSite()
	return hasTwoSites && small.measureRecentQueueDelayLocked(now) >= minBacklogDelay
}
