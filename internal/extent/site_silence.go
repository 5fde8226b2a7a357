package extent

import (
	"time"

	"github.com/tristore/tristore/internal/erasure"
)

const (
	// A site is silent when it lags behind the others by siteLagMargin plus the larger of peakLagPercent
	// of its peak lag and the average latency of all drives, and at least by minSiteLag.
	siteLagMargin  = 50 * time.Millisecond
	minSiteLag     = 100 * time.Millisecond
	peakLagPercent = 125
	// All peak lags lose 1/peakLagDecayDivisor whenever a site answers last, which the local one rarely does.
	peakLagDecayDivisor = 128
	// maxSiteSilence ends the verdict. By then the site's drives are stalled or unreachable one by one.
	maxSiteSilence = 3 * minStallTimeout
)

// siteMonitor notices the loss of a whole site much earlier than the stall of each of its drives.
//
// A site lags from the moment at which it has unanswered requests on two nodes, and both other sites
// have answered a request since. A pause of this process or an overload of all drives therefore
// causes no lag. Any result of a request to the site ends its lag, and raises its timeout if it was long.
type siteMonitor [erasure.SiteCount]siteActivity

type siteActivity struct {
	// firstNodeID is the node of the first request since the site's last result, or zero.
	firstNodeID     uint32
	hasSeveralNodes bool
	// hasResponded marks the other sites that have answered since hasSeveralNodes was set.
	hasResponded   [erasure.SiteCount]bool
	respondedCount int
	lagStartTime   time.Time
	peakLag        time.Duration
}

func (m *siteMonitor) recordRequest(site int, nodeID uint32) {
	activity := &m[site]
	if activity.firstNodeID == 0 {
		activity.firstNodeID = nodeID
	}
	activity.hasSeveralNodes = activity.hasSeveralNodes || nodeID != activity.firstNodeID
}

func (m *siteMonitor) recordResult(site int, now time.Time) {
	peakLag := m[site].peakLag
	// A longer lag was an outage, and says nothing about the site's latency.
	if startTime := m[site].lagStartTime; !startTime.IsZero() && now.Sub(startTime) < minStallTimeout {
		for i := range m {
			m[i].peakLag -= m[i].peakLag / peakLagDecayDivisor
		}
		peakLag = max(m[site].peakLag, now.Sub(startTime))
	}
	m[site] = siteActivity{peakLag: peakLag}
	for i := range m {
		other := &m[i]
		if !other.hasSeveralNodes || other.hasResponded[site] {
			continue
		}
		other.hasResponded[site] = true
		other.respondedCount++
		if other.respondedCount == erasure.SiteCount-1 {
			other.lagStartTime = now
		}
	}
}

func (m *siteMonitor) isSilent(site int, now time.Time, averageLatency time.Duration) bool {
	activity := &m[site]
	if activity.lagStartTime.IsZero() {
		return false
	}
	lag := now.Sub(activity.lagStartTime)
	return lag >= activity.computeTimeout(averageLatency) && lag < maxSiteSilence
}

func (a *siteActivity) computeTimeout(averageLatency time.Duration) time.Duration {
	return max(minSiteLag, siteLagMargin+max(a.peakLag*peakLagPercent/100, averageLatency))
}

// LimitToSiteTimeout returns delay, or the shorter time after which a site that lags now will be silent.
func (h *DriveHealth) LimitToSiteTimeout(delay time.Duration) time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for i := range h.sites {
		activity := &h.sites[i]
		if remaining := time.Until(activity.lagStartTime.Add(activity.computeTimeout(h.averageLatency))); remaining > 0 {
			delay = min(delay, remaining)
		}
	}
	return delay
}
