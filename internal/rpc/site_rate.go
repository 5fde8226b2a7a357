package rpc

import (
	"cmp"
	"math"
	"math/rand/v2"
	"time"
)

// Probe starts a small call to a node on the lane of clients, and passes its outcome to done. It must not block, and
// must not call done on the calling goroutine. It returns false if it has sent nothing.
type Probe func(nodeID uint32, done func(error)) bool

// journal/background-rates.md has the measurements behind these values.
const (
	// The queue delay of a probe at which a rate is constant, within activityPeriod of a client and otherwise.
	sharedProbeDelay    = 20 * time.Millisecond
	exclusiveProbeDelay = 60 * time.Millisecond
	probeInterval       = 40 * time.Millisecond
	// A probe without delay raises the rate by maxRateIncrease, and a late one lowers it by at most maxRateDecrease.
	maxRateIncrease = 0.15
	maxRateDecrease = 0.3
	// Below fullGainRate, the changes shrink in proportion to the rate, to at least minGain of their size.
	fullGainRate = 16 << 20
	minGain      = 0.2
	// Two consecutive delays of more than overloadDelay times the target divide the rate by their excess, whatever its gain.
	overloadDelay     = 4
	minOverloadFactor = 0.25
	// While the delay is dampingDelay times the target, the rate is divided by e. Without that, the queue and the rates oscillate.
	dampingDelay = 4
	// The rates are bytes per second. maxSiteRate limits nothing.
	minSiteRate     = 128 << 10
	initialSiteRate = 32 << 20
	maxSiteRate     = 256 << 20
	// The round trip without a queue is the lowest of the current and the previous period of baseRoundTripPeriod.
	baseRoundTripPeriod = 5 * time.Minute
	// A round trip that stays within maxRouteJitter for routeChangePeriod at minSiteRate, at most maxRouteIncrease above the base,
	// belongs to a new route. A queue would vary by more.
	routeChangePeriod = 20 * time.Second
	maxRouteJitter    = 5 * time.Millisecond
	maxRouteIncrease  = 100 * time.Millisecond
	// Limited transfers pause for drainTime at the end of every drainPeriod of the wall clock. All nodes do so together, so the queues
	// empty. A node would otherwise take a standing queue for part of the round trip, and add its target delay to that.
	drainPeriod = 10 * time.Second
	drainTime   = 200 * time.Millisecond
	// A probe peer is replaced after probePeerPeriod, or after a tenth of that if it answers late.
	probePeerPeriod = 10 * time.Second
	// congestionPeriod is how long a site counts as congested after its rate has fallen to minSiteRate.
	congestionPeriod = time.Minute
)

// siteRate limits the background transfers of one direction between this node and one site.
//
// A window admits at least one transfer, so hundreds of nodes would together overload a link between sites. A transfer's own
// latency cannot show that, because it depends on its size. The rate therefore follows the round trip of small probes, which
// is the delay that clients see. The mutex of the transferQueue guards all fields.
type siteRate struct {
	bytesPerSecond float64
	// debtBytes is the part of the last transfer that the rate had not covered at debtTime.
	debtBytes      float64
	debtTime       time.Time
	congestionTime time.Time

	isProbing     bool
	nextProbeTime time.Time
	// The probes stay with one peer for a while, because each new peer may need a connection.
	peerID          uint32
	peerTime        time.Time
	isPeerConnected bool
	wasProbeLate    bool
	lastDelay       float64 // As a multiple of its target.

	baseRoundTrip, previousBaseRoundTrip time.Duration
	basePeriodTime                       time.Time
	// The probes since the rate has reached minSiteRate, or since the last routeChangePeriod.
	stall roundTripSample
}

// roundTripSample describes consecutive probes. The zero value has none.
type roundTripSample struct {
	startTime     time.Time
	lowest, total time.Duration
	count         int
}

// detectRouteChange raises the base round trip. The rate would otherwise stay minimal for up to twice baseRoundTripPeriod.
func (r *siteRate) detectRouteChange(now time.Time, roundTrip time.Duration) {
	sample := &r.stall
	if sample.count == 0 || r.bytesPerSecond > minSiteRate {
		*sample = roundTripSample{startTime: now, lowest: roundTrip}
	}
	sample.lowest, sample.total, sample.count = min(sample.lowest, roundTrip), sample.total+roundTrip, sample.count+1
	if now.Sub(sample.startTime) < routeChangePeriod {
		return
	}
	isSteady := sample.count >= int(routeChangePeriod/time.Second) && sample.total/time.Duration(sample.count)-sample.lowest <= maxRouteJitter
	if isSteady && sample.lowest-min(r.baseRoundTrip, r.previousBaseRoundTrip) <= maxRouteIncrease {
		r.baseRoundTrip, r.previousBaseRoundTrip = sample.lowest, sample.lowest
	}
	*sample = roundTripSample{}
}

// computeDelay deducts the time since its last call from debtBytes, and returns the delay until the next transfer may start.
func (r *siteRate) computeDelay(minBytesPerSecond uint64, now time.Time) time.Duration {
	bytesPerSecond, elapsed := max(r.bytesPerSecond*math.Exp(-r.lastDelay/dampingDelay), minSiteRate, float64(minBytesPerSecond)), now.Sub(r.debtTime)
	r.debtTime = now
	if r.bytesPerSecond >= maxSiteRate {
		return 0
	}
	if remaining := now.Truncate(drainPeriod).Add(drainPeriod).Sub(now); remaining < drainTime {
		return remaining
	}
	r.debtBytes = max(r.debtBytes-elapsed.Seconds()*bytesPerSecond, 0)
	return time.Duration(r.debtBytes / bytesPerSecond * float64(time.Second))
}

// selectPeer returns the node of the next probe. nodeID is that of a waiting transfer.
func (r *siteRate) selectPeer(nodeID uint32, now time.Time) uint32 {
	if age := now.Sub(r.peerTime); nodeID != r.peerID && (age >= probePeerPeriod || r.wasProbeLate && age >= probePeerPeriod/10) {
		r.peerID, r.peerTime, r.isPeerConnected = nodeID, now, false
	}
	return r.peerID
}

// recordProbe adjusts the rate. The first answer of a peer may include a handshake, so it can only lower the base round trip.
func (r *siteRate) recordProbe(now time.Time, roundTrip, targetDelay time.Duration, err error) {
	wasConnected := r.isPeerConnected
	r.isProbing, r.isPeerConnected, r.wasProbeLate = false, err == nil, err != nil
	r.nextProbeTime = now.Add(probeInterval)
	if err != nil {
		return
	}
	if now.Sub(r.basePeriodTime) >= baseRoundTripPeriod {
		r.previousBaseRoundTrip, r.baseRoundTrip, r.basePeriodTime = cmp.Or(r.baseRoundTrip, roundTrip), roundTrip, now
	}
	r.baseRoundTrip = min(r.baseRoundTrip, roundTrip)
	if wasConnected {
		r.detectRouteChange(now, roundTrip)
		delay := roundTrip - min(r.baseRoundTrip, r.previousBaseRoundTrip)
		r.adjustRate(now, float64(delay)/float64(targetDelay))
	}
}

// adjustRate takes the delay of a probe as a multiple of its target.
func (r *siteRate) adjustRate(now time.Time, delay float64) {
	// A change takes effect with the next transfer, so a low rate must change by less with each probe.
	factor := 1 + max(maxRateIncrease*(1-delay), -maxRateDecrease)*min(max(r.bytesPerSecond/fullGainRate, minGain), 1)
	if lastingDelay := min(delay, r.lastDelay); lastingDelay > overloadDelay {
		factor = min(factor, max(overloadDelay/lastingDelay, minOverloadFactor))
	}
	r.bytesPerSecond = min(max(r.bytesPerSecond*factor, minSiteRate), maxSiteRate)
	r.lastDelay, r.wasProbeLate = delay, delay > 1
	if r.bytesPerSecond == minSiteRate {
		r.congestionTime = now
	}
}

// SetProbe enables the rates of background transfers. Without it, only their windows limit them.
func (s *Scheduler) SetProbe(probe Probe) {
	for direction := range directionCount {
		q := &s.queues[PriorityBackground][direction]
		q.mutex.Lock()
		q.probe, q.siteRates = probe, map[int]*siteRate{}
		q.mutex.Unlock()
	}
}

// IsSiteCongested reports whether the path from site has recently had no spare capacity for background transfers.
func (s *Scheduler) IsSiteCongested(site int) bool {
	q := &s.queues[PriorityBackground][Receive]
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.siteRates[site] != nil && time.Since(q.siteRates[site].congestionTime) < congestionPeriod
}

// findStartableLocked returns the index of the first waiting transfer that the rate of its site admits. If there
// is none, it returns -1 and the delay until the next attempt.
func (q *transferQueue) findStartableLocked(now time.Time) (index int, delay time.Duration) {
	if q.probe == nil {
		return 0, 0
	}
	delay = probeInterval
	var visitedSites uint64 // Only the first transfer of a site may start, which keeps their order.
	for index, waiting := range q.waiting {
		transfer := waiting.transfer
		if visitedSites&(1<<transfer.Site) != 0 {
			continue
		}
		visitedSites |= 1 << transfer.Site
		if q.siteRates[transfer.Site] == nil {
			q.siteRates[transfer.Site] = &siteRate{bytesPerSecond: initialSiteRate}
		}
		rate := q.siteRates[transfer.Site]
		q.startProbeLocked(rate, transfer.NodeID, now)
		siteDelay := rate.computeDelay(q.findMinRateLocked(transfer.Site), now)
		if siteDelay == 0 {
			return index, 0
		}
		delay = min(delay, siteDelay)
	}
	return -1, delay
}

// findMinRateLocked returns the highest MinBytesPerSecond of the transfers that wait for site. The earlier ones inherit it,
// because overdue transfers without a minimum would otherwise delay a rebuild at minSiteRate.
func (q *transferQueue) findMinRateLocked(site int) (minBytesPerSecond uint64) {
	for _, waiting := range q.waiting {
		if waiting.transfer.Site == site {
			minBytesPerSecond = max(minBytesPerSecond, waiting.transfer.MinBytesPerSecond)
		}
	}
	return minBytesPerSecond
}

func (q *transferQueue) recordStartLocked(transfer Transfer) {
	if rate := q.siteRates[transfer.Site]; rate != nil {
		// The random factor keeps the nodes from starting their transfers together.
		rate.debtBytes = float64(transfer.ByteCount) * (0.5 + rand.Float64())
	}
}

func (q *transferQueue) startProbeLocked(rate *siteRate, nodeID uint32, now time.Time) {
	if rate.isProbing || now.Before(rate.nextProbeTime) {
		return
	}
	rate.isProbing = q.probe(rate.selectPeer(nodeID, now), func(err error) {
		roundTrip, targetDelay := time.Since(now), exclusiveProbeDelay
		if q.higherActivity.isRecent() {
			targetDelay = sharedProbeDelay
		}
		q.mutex.Lock()
		defer q.mutex.Unlock()
		rate.recordProbe(time.Now(), roundTrip, targetDelay, err)
	})
}
