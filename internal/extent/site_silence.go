package extent

import (
	"sync"
	"time"

	"github.com/tristore/tristore/internal/erasure"
)

const (
	// A site is silent when it lags behind the others by siteLagMargin plus the largest of peakLagPercent
	// of its peak lag, the average latency of all drives and otherLatency, and at least by minSiteLag.
	siteLagMargin  = 50 * time.Millisecond
	minSiteLag     = 100 * time.Millisecond
	peakLagPercent = 125
	// All peak lags lose 1/peakLagDecayDivisor whenever a site answers last, which the local one rarely does.
	peakLagDecayDivisor = 128
	// maxSiteSilence ends the verdict. By then the site's drives are stalled or unreachable one by one.
	maxSiteSilence = 3 * minStallTimeout
)

// SiteMonitor notices the loss of a whole site much earlier than the stall of each of its drives. A gateway's
// writer and reader share one, because reads are more frequent than stripes. The zero value is ready, and
// safe for concurrent use.
//
// A site lags from the moment at which it has unanswered requests on two nodes, and both other sites
// have answered a request since. A pause of this process or an overload of all drives therefore
// causes no lag. Any result of a request to the site ends its lag, and raises its timeout if it was long.
type SiteMonitor struct {
	mutex sync.Mutex
	sites [erasure.SiteCount]siteActivity
}

type siteActivity struct {
	// firstNodeID is the node of the first request since the site's last result, or zero.
	firstNodeID     uint32
	hasSeveralNodes bool
	// hasResponded marks the other sites that have answered since hasSeveralNodes was set.
	hasResponded   [erasure.SiteCount]bool
	respondedCount int
	// otherLatency is the longest latency of those first answers.
	otherLatency time.Duration
	lagStartTime time.Time
	hasTimedOut  bool // For any of the monitor's users, whose average latencies differ.
	peakLag      time.Duration
}

func (m *SiteMonitor) recordRequest(site int, nodeID uint32) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	activity := &m.sites[site]
	if activity.firstNodeID == 0 {
		activity.firstNodeID = nodeID
	}
	activity.hasSeveralNodes = activity.hasSeveralNodes || nodeID != activity.firstNodeID
}

func (m *SiteMonitor) recordResult(site int, now time.Time, latency time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	peakLag := m.sites[site].peakLag
	// A longer lag was an outage, and says nothing about the site's latency.
	if startTime := m.sites[site].lagStartTime; !startTime.IsZero() && now.Sub(startTime) < minStallTimeout {
		for i := range m.sites {
			m.sites[i].peakLag -= m.sites[i].peakLag / peakLagDecayDivisor
		}
		peakLag = max(m.sites[site].peakLag, now.Sub(startTime))
	}
	m.sites[site] = siteActivity{peakLag: peakLag}
	for i := range m.sites {
		other := &m.sites[i]
		if !other.hasSeveralNodes || other.hasResponded[site] {
			continue
		}
		other.hasResponded[site] = true
		other.respondedCount++
		other.otherLatency = max(other.otherLatency, latency)
		if other.respondedCount == erasure.SiteCount-1 {
			other.lagStartTime = now
		}
	}
}

func (m *SiteMonitor) checkSilence(site int, now time.Time, averageLatency time.Duration) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	activity := &m.sites[site]
	if activity.lagStartTime.IsZero() {
		return false
	}
	lag := now.Sub(activity.lagStartTime)
	hasTimedOut := lag >= activity.computeTimeout(averageLatency)
	activity.hasTimedOut = activity.hasTimedOut || hasTimedOut
	return hasTimedOut && lag < maxSiteSilence
}

// IsSilent reports whether a writer or a reader has found site silent, and that verdict still holds.
func (m *SiteMonitor) IsSilent(site int) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.sites[site].hasTimedOut && time.Since(m.sites[site].lagStartTime) < maxSiteSilence
}

func (a *siteActivity) computeTimeout(averageLatency time.Duration) time.Duration {
	return max(minSiteLag, siteLagMargin+max(a.peakLag*peakLagPercent/100, averageLatency, a.otherLatency))
}

// LimitToSiteTimeout returns delay, or the shorter time after which a site that lags now will be silent.
func (h *DriveHealth) LimitToSiteTimeout(delay time.Duration) time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.monitor.mutex.Lock()
	defer h.monitor.mutex.Unlock()
	for i := range h.monitor.sites {
		activity := &h.monitor.sites[i]
		if remaining := time.Until(activity.lagStartTime.Add(activity.computeTimeout(h.averageLatency))); remaining > 0 {
			delay = min(delay, remaining)
		}
	}
	return delay
}
