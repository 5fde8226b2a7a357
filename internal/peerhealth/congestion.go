package peerhealth

import (
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/erasure"
)

// journal/link-overload.md and journal/slow-sites.md have the measurements behind these.
const (
	// A request is delayed if it exceeds its site's base latency by minCongestionDelay, and by the round trips of TCP's slow start.
	minCongestionDelay  = 80 * time.Millisecond
	slowStartRoundTrips = 3
	// baseLatencyDrift is the number of requests over which a base latency follows a lasting increase.
	baseLatencyDrift = 4096
	// delayedSampleCount is the inverse of the weight of one request in the delayed share.
	delayedSampleCount = 8
	// A site is congested once the delayed share has reached congestedShare and stayed above recoveredShare for congestionPeriod.
	congestedShare, recoveredShare = 0.6, 0.4
	congestionPeriod               = 250 * time.Millisecond
	// congestionMemory is how long the evidence of a request lasts.
	congestionMemory = 2 * time.Second

	// A site that is congested for slowSitePeriod, while the delayed shares of both others are below idleShare, is slow.
	slowSitePeriod = 600 * time.Millisecond
	idleShare      = 0.2
	// Large objects, and the losses of a general overload, congest single sites for seconds. Within disturbanceMemory
	// of either, the first assessment of a site needs disturbedSlowSitePeriod.
	disturbedSlowSitePeriod = 4 * time.Second
	disturbanceMemory       = 30 * time.Second
	// The assessment lasts minAvoidanceDuration, and twice as long as the previous one if that ended within maxAvoidanceDuration.
	minAvoidanceDuration = 15 * time.Second
	maxAvoidanceDuration = 8 * time.Minute
)

// siteCongestion describes the requests of one Operation for small objects to one site.
type siteCongestion struct {
	baseLatency   time.Duration
	delayedShare  float64
	sampleTime    time.Time
	onsetTime     time.Time // Zero unless the delayed share is high.
	congestedTime time.Time // Of the last request at which the site was congested.
	busyTime      time.Time // Of the last request at which the delayed share was at least idleShare.
}

func (c *siteCongestion) recordLatency(now time.Time, latency time.Duration) {
	if c.sampleTime.IsZero() || latency < c.baseLatency {
		c.baseLatency = latency
	}
	if now.Sub(c.sampleTime) > congestionMemory {
		c.delayedShare, c.onsetTime = 0, time.Time{}
	}
	c.sampleTime = now
	sample := 0.0
	if latency-c.baseLatency > max(minCongestionDelay, slowStartRoundTrips*c.baseLatency) {
		sample = 1
	} else {
		c.baseLatency += (latency - c.baseLatency) / baseLatencyDrift
	}
	c.delayedShare += (sample - c.delayedShare) / delayedSampleCount
	switch {
	case c.delayedShare < recoveredShare:
		c.onsetTime = time.Time{}
	case c.delayedShare >= congestedShare && c.onsetTime.IsZero():
		c.onsetTime = now
	}
	if c.delayedShare >= idleShare {
		c.busyTime = now
	}
	if c.hasLasted(now, congestionPeriod) {
		c.congestedTime = now
	}
}

func (c *siteCongestion) hasLasted(now time.Time, period time.Duration) bool {
	return !c.onsetTime.IsZero() && now.Sub(c.onsetTime) >= period
}

func (c *siteCongestion) isCongested(now time.Time) bool {
	return now.Sub(c.congestedTime) < congestionMemory
}

// hasSpareCapacity reports whether the site has answered without a queue throughout period.
func (c *siteCongestion) hasSpareCapacity(now time.Time, period time.Duration) bool {
	return now.Sub(c.sampleTime) < congestionMemory && c.delayedShare < idleShare && now.Sub(c.busyTime) >= period && !c.isCongested(now)
}

// slowSiteDetector finds the one site whose link or drives delay an Operation, while the others could take its load.
// An avoided site gets no requests that could show its recovery, so the assessment expires. It is withdrawn at once
// if the other sites become congested, which shows that they do not have the capacity.
type slowSiteDetector struct {
	sites [erasure.SiteCount]siteCongestion
	// slowSite is avoided until endTime, unless isWithdrawn. No other assessment begins before then.
	slowSite    int
	endTime     time.Time
	duration    time.Duration
	isWithdrawn bool
}

// selectPeriod returns how long site must be the only congested one. largeTime is that of the last request for a large object.
func (d *slowSiteDetector) selectPeriod(site int, now, largeTime time.Time) time.Duration {
	if site == d.slowSite && !d.isWithdrawn && now.Sub(d.endTime) < disturbanceMemory {
		return slowSitePeriod
	}
	isDisturbed := now.Sub(largeTime) < disturbanceMemory
	for other := range d.sites {
		isDisturbed = isDisturbed || other != site && now.Sub(d.sites[other].congestedTime) < disturbanceMemory
	}
	if isDisturbed {
		return disturbedSlowSitePeriod
	}
	return slowSitePeriod
}

func (d *slowSiteDetector) recordLatency(site int, now, largeTime time.Time, latency time.Duration) {
	congestion := &d.sites[site]
	congestion.recordLatency(now, latency)
	if now.Before(d.endTime) {
		d.isWithdrawn = d.isWithdrawn || site != d.slowSite && congestion.hasLasted(now, slowSitePeriod)
		return
	}
	period := d.selectPeriod(site, now, largeTime)
	if !congestion.hasLasted(now, period) {
		return
	}
	for other := range d.sites {
		if other != site && !d.sites[other].hasSpareCapacity(now, period) {
			return
		}
	}
	if now.Sub(d.endTime) > maxAvoidanceDuration {
		d.duration = 0
	}
	d.duration = min(max(2*d.duration, minAvoidanceDuration), maxAvoidanceDuration)
	d.slowSite, d.endTime, d.isWithdrawn = site, now.Add(d.duration), false
}

func (d *slowSiteDetector) isSlow(site int, now time.Time) bool {
	return site == d.slowSite && !d.isWithdrawn && now.Before(d.endTime)
}

// findSlowSiteSlots returns those of slots that operation should avoid for their site. A slow site is better than none,
// so there are no such slots while another site is silent or down.
func (v *View) findSlowSiteSlots(operation Operation, clusterMap *cluster.Map, slots erasure.SlotSet, now time.Time) (avoided erasure.SlotSet) {
	if !operation.isForClient() {
		return avoided
	}
	detector := &v.slowSites[operation]
	if !detector.isSlow(detector.slowSite, now) {
		return avoided
	}
	if v.assessedMap != clusterMap {
		v.assessedMap, v.unavailableSites = clusterMap, clusterMap.FindUnavailableSites()
	}
	for site := range v.sites {
		if site != detector.slowSite && (v.unavailableSites[site] || v.isSilent(site, now)) {
			return avoided
		}
	}
	return slots.InSite(detector.slowSite)
}

// IsSiteCongested reports whether most recent appends of small objects to site have waited in queues, or the latest begin to.
func (v *View) IsSiteCongested(site int) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	congestion, now := &v.slowSites[ClientAppend].sites[site], time.Now()
	return congestion.isCongested(now) || congestion.delayedShare >= idleShare && now.Sub(congestion.sampleTime) < slowSitePeriod
}

// ListSlowSites returns the sites that client reads or appends avoid because they are slow, in ascending order.
func (v *View) ListSlowSites() (sites []uint32) {
	now := time.Now()
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for site := range erasure.SiteCount {
		if v.slowSites[ClientRead].isSlow(site, now) || v.slowSites[ClientAppend].isSlow(site, now) {
			sites = append(sites, uint32(site))
		}
	}
	return sites
}
