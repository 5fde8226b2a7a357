package peerhealth

import (
	"slices"
	"time"

	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/flow"
)

const (
	// A request is late after its site's typical latency plus a quarter of that, plus latencyMargin.
	latencyMargin = 5 * time.Millisecond
	// latencySampleCount is the inverse of the weight of one request in that latency.
	latencySampleCount = 32
	// A read counts for at most twice the average plus maxAverageStep, so that one slow drive does not raise it.
	maxAverageStep = 20 * time.Millisecond
	// A site's headroom falls from normalQueueDelay on, and is zero at twice that. Appends then see no slow
	// node: avoiding one costs further bytes, which would delay all others. A read's choice of sources is free.
	normalQueueDelay = 7 * time.Millisecond

	// A site is silent when it lags behind the others by siteLagMargin plus the larger of its peak lag and
	// otherLatencies, and at least by minSiteLag.
	siteLagMargin = 50 * time.Millisecond
	minSiteLag    = 100 * time.Millisecond
	// Stalls of this process raise the peak lag, so it counts for at most the site's latency limit plus maxPeakLagExcess.
	maxPeakLagExcess = 150 * time.Millisecond
	// All peak lags lose 1/peakLagDecayDivisor whenever a site answers last, which the local one rarely does.
	peakLagDecayDivisor = 128
	// maxSiteSilence ends the assessment. By then the site's drives are stalled or unreachable one by one.
	maxSiteSilence = 3 * minStallTimeout
)

// siteState describes the client requests to one site.
type siteState struct {
	typicalLatencies [ClientAppend + 1]time.Duration // Late requests count only up to the latency limit.
	averageRead      time.Duration
	fastestRead      time.Duration
	silence          siteSilence
	requestCount     int       // Outstanding.
	progressTime     time.Time // Of the last result, or of the request that ended an idle period.
}

func (s *siteState) recordLatency(operation Operation, latency time.Duration) {
	if typical := &s.typicalLatencies[operation]; *typical == 0 {
		*typical = latency
	} else {
		// The answers that follow one stall must not raise the limit of the whole site.
		*typical += (min(latency, s.computeLatencyLimit(operation)) - *typical) / latencySampleCount
	}
	if operation != ClientRead {
		return
	}
	s.averageRead = flow.UpdateAverage(s.averageRead, min(latency, 2*s.averageRead+maxAverageStep))
	if s.fastestRead == 0 || latency < s.fastestRead {
		s.fastestRead = max(1, latency)
	}
}

func (s *siteState) computeLatencyLimit(operation Operation) time.Duration {
	typical := s.typicalLatencies[operation]
	return typical + typical/4 + latencyMargin
}

// computeQueueDelay returns the typical latency of a read beyond that of the fastest one.
func (s *siteState) computeQueueDelay() time.Duration {
	return s.typicalLatencies[ClientRead] - s.fastestRead
}

func (s *siteState) computeHeadroom() float64 {
	return min(max(0, 2-float64(s.computeQueueDelay())/float64(normalQueueDelay)), 1)
}

// ReadLatency describes the client reads of some sites. Each field is the worst among them.
type ReadLatency struct {
	// Average is that of all nodes. It is zero before the first read.
	Average time.Duration
	// Limit is the time after which a read is late.
	Limit time.Duration
	// Headroom is 1 while most nodes can take further requests, and falls to 0 as their queues grow.
	Headroom float64
}

// EstimateReadLatency returns the latency of the sites of slots.
func (v *View) EstimateReadLatency(slots erasure.SlotSet) (latency ReadLatency) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	latency.Headroom = 1
	for index := range v.sites {
		if site := &v.sites[index]; !slots.InSite(index).IsEmpty() {
			latency.Average = max(latency.Average, site.averageRead)
			latency.Limit = max(latency.Limit, site.computeLatencyLimit(ClientRead))
			latency.Headroom = min(latency.Headroom, site.computeHeadroom())
		}
	}
	return latency
}

// FindFastestRemoteRead returns the shortest time in which a drive outside ownSite has answered a client read, or zero.
// Unlike a mean, it shows the distance between the sites under any load.
func (v *View) FindFastestRemoteRead(ownSite int) (latency time.Duration) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for site := range erasure.SiteCount {
		if fastest := v.sites[site].fastestRead; site != ownSite && fastest > 0 && (latency == 0 || fastest < latency) {
			latency = fastest
		}
	}
	return latency
}

// siteSilence notices the loss of a whole site much earlier than the stall of each of its drives.
//
// A site lags from the moment at which it has unanswered requests on two nodes, and both other sites
// have answered a request since. A pause of this process or an overload of all drives therefore
// causes no lag. Any result of a request to the site ends its lag, and raises its timeout if it was long.
type siteSilence struct {
	// firstNodeID is the node of the first request since the site's last result, or zero.
	firstNodeID     uint32
	hasSeveralNodes bool
	// hasResponded marks the other sites that have answered since hasSeveralNodes was set.
	hasResponded   [erasure.SiteCount]bool
	respondedCount int
	// otherLatencies has the lowest latency of each of those sites since then.
	otherLatencies [erasure.SiteCount]time.Duration
	lagStartTime   time.Time
	peakLag        time.Duration
}

func (s *siteSilence) recordRequest(nodeID uint32) {
	if s.firstNodeID == 0 {
		s.firstNodeID = nodeID
	}
	s.hasSeveralNodes = s.hasSeveralNodes || nodeID != s.firstNodeID
}

func (v *View) recordSiteResult(site int, now time.Time, latency time.Duration) {
	v.sites[site].progressTime = now
	silence := &v.sites[site].silence
	peakLag := silence.peakLag
	// A longer lag was an outage, and says nothing about the site's latency.
	if startTime := silence.lagStartTime; !startTime.IsZero() && now.Sub(startTime) < minStallTimeout {
		for i := range v.sites {
			v.sites[i].silence.peakLag -= v.sites[i].silence.peakLag / peakLagDecayDivisor
		}
		peakLag = max(silence.peakLag, now.Sub(startTime))
	}
	*silence = siteSilence{peakLag: peakLag}
	for i := range v.sites {
		other := &v.sites[i].silence
		if !other.hasSeveralNodes || other.hasResponded[site] {
			other.otherLatencies[site] = min(other.otherLatencies[site], latency)
			continue
		}
		other.hasResponded[site] = true
		other.respondedCount++
		other.otherLatencies[site] = latency
		if other.respondedCount == erasure.SiteCount-1 {
			other.lagStartTime = now
		}
	}
}

func (s *siteState) recordRequest(nodeID uint32, now time.Time) {
	if s.requestCount == 0 {
		s.progressTime = now
	}
	s.requestCount++
	s.silence.recordRequest(nodeID)
}

func (v *View) isSilent(site int, now time.Time) bool {
	lagStartTime := v.sites[site].silence.lagStartTime
	if lagStartTime.IsZero() || now.Before(v.sites[site].computeSilenceDeadline()) || now.Sub(lagStartTime) >= maxSiteSilence {
		return false
	}
	// The answers that began the lag may have been the last of an earlier stripe, before all links became slow.
	for index := range v.sites {
		if other := &v.sites[index]; index != site && other.requestCount > 1 && other.progressTime.Sub(lagStartTime) < siteLagMargin {
			return false
		}
	}
	return true
}

func (s *siteState) computeSilenceDeadline() time.Time {
	latencyLimit := max(s.computeLatencyLimit(ClientRead), s.computeLatencyLimit(ClientAppend))
	expectedLag := max(min(s.silence.peakLag, latencyLimit+maxPeakLagExcess), slices.Max(s.silence.otherLatencies[:]))
	return s.silence.lagStartTime.Add(max(minSiteLag, siteLagMargin+expectedLag))
}

// IsSiteSilent reports whether the client requests show the loss of site.
func (v *View) IsSiteSilent(site int) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.isSilent(site, time.Now())
}

// LimitToSiteTimeout returns delay, or the shorter time after which a site that lags now will be silent.
func (v *View) LimitToSiteTimeout(delay time.Duration) time.Duration {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for i := range v.sites {
		if remaining := time.Until(v.sites[i].computeSilenceDeadline()); remaining > 0 {
			delay = min(delay, remaining)
		}
	}
	return delay
}
