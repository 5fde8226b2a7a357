package server

import (
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/release"
)

const (
	// maxMeasuredOffsetError is how far ClockHistory.MeasuredOffsetMs may be from its present value.
	maxMeasuredOffsetError = 250 * time.Millisecond
	// maxMeasuredPause is maxLeaderPause for the measured time, which the boot clocks of the nodes then correct.
	// The margin of a retention covers a shorter jump.
	maxMeasuredPause = clusterpb.RetentionMargin
)

// measuredClock carries the measured time of one term. Unlike the elapsed time, that time has no tolerance: only boot
// clocks advance it, so no sequence of steps adds up. Retentions end by it.
//
// A new leader continues from the stored value, or from the later one that the nodes of two sites have carried since the
// previous leader. The time in which fewer nodes run is lost, which can only delay the end of a retention.
//
// The leader's monotonic clock only extrapolates the time. Neither the record nor the nodes take that part, so a jump ends with the term.
type measuredClock struct {
	// originNs is the measured time minus stepDetector.clock, or zero if no leader has recorded a measured time.
	originNs int64
	// isFinal reports that originNs no longer changes. Only then is the time recorded or sent to nodes: a retention
	// that began before a later increase would end early.
	isFinal   bool
	startedAt time.Time
	// suspectUntil follows a possible jump of the leader's monotonic clock, until the samples from before it have expired
	// and the boot clocks of two sites have voted.
	suspectUntil time.Time
	// trustedNs is the measured time before that jump.
	trustedNs int64
	// confirmedNs is the value at the start of the term, or a later one that the nodes of two sites have reported.
	confirmedNs int64
}

func (c measuredClock) isSuspect() bool { return time.Now().Before(c.suspectUntil) }

func (c measuredClock) mayPublish() bool { return c.isFinal && !c.isSuspect() }

func (s clockSample) extrapolateMeasuredTimeNs() int64 {
	if s.measuredNs == 0 {
		return 0
	}
	return s.measuredNs + int64(time.Since(s.receivedAt))
}

// limitMeasuredTime returns the measured time in heartbeat, but no more than the clock history of m implies for the sender's
// cluster time. A node that has missed a leader which lost time carries a later value, which would shorten the retentions of that term.
func limitMeasuredTime(m *cluster.Map, heartbeat *controlpb.HeartbeatRequest) int64 {
	offset := cluster.Duration(m.Header.ClockHistory.GetMeasuredOffsetMs()) - maxMeasuredOffsetError
	return min(heartbeat.MeasuredTimeNs, max(heartbeat.ClusterTimeNs-int64(offset), 0))
}

// startMeasuredClock continues from measuredNs, which may be zero. Like the next functions, it needs the mutex.
func (s *timeSource) startMeasuredClock(measuredNs int64) {
	s.measured = measuredClock{startedAt: time.Now(), confirmedNs: measuredNs}
	s.setMeasuredTime(measuredNs)
}

func (s *timeSource) setMeasuredTime(measuredNs int64) {
	if measuredNs != 0 {
		s.measured.originNs = measuredNs - s.steps.clock.ReadNs()
	}
}

// readMeasuredNs returns zero if the measured time has not begun.
func (s *timeSource) readMeasuredNs() int64 {
	if s.measured.originNs == 0 {
		return 0
	}
	return s.measured.originNs + s.steps.clock.ReadNs()
}

// readTrustedMeasuredNs returns a measured time that has passed. Unless the time is suspect, it omits the last pause.
func (s *timeSource) readTrustedMeasuredNs(pause time.Duration) int64 {
	if s.measured.isSuspect() {
		return s.measured.trustedNs
	}
	return max(s.readMeasuredNs()-int64(pause), 0)
}

// confirmMeasuredTime updates confirmedNs, and returns the time by which retentions end. That leads confirmedNs by at most their margin.
func (s *timeSource) confirmMeasuredTime(m *cluster.Map) int64 {
	reportedNs := chooseClusterTime(s.listSiteClocks(m, func(sample clockSample) int64 { return sample.measuredNs }), s.measured.confirmedNs)
	trustedNs := s.readTrustedMeasuredNs(0)
	s.measured.confirmedNs = min(max(s.measured.confirmedNs, reportedNs), trustedNs)
	return min(trustedNs, s.measured.confirmedNs+int64(clusterpb.RetentionMargin))
}

// resumeMeasuredTime adopts the measured time of the nodes, until all have reported or maxTimeRecordAge has passed.
func (s *timeSource) resumeMeasuredTime(m *cluster.Map) {
	currentNs := s.readMeasuredNs()
	if s.measured.isFinal || s.measured.isSuspect() || currentNs == 0 {
		return
	}
	s.setMeasuredTime(max(currentNs, chooseClusterTime(s.listSiteClocks(m, clockSample.extrapolateMeasuredTimeNs), currentNs)))
	s.measured.isFinal = s.hasEverySample(m) || time.Since(s.measured.startedAt) >= maxTimeRecordAge
}

// isMeasuredTimeDue reports whether the clock history of m needs an update for the cluster time timeNs.
func (s *timeSource) isMeasuredTimeDue(m *cluster.Map, timeNs int64) bool {
	if timeNs == 0 || !m.Supports(release.MeasuredTime) {
		return false
	}
	if s.readMeasuredNs() == 0 {
		s.startMeasuredClock(timeNs)
		s.measured.isFinal = true
	}
	history := m.Header.ClockHistory
	offsetError := time.Duration(timeNs-s.readMeasuredNs()) - cluster.Duration(history.GetMeasuredOffsetMs())
	return s.measured.mayPublish() && (history.GetMeasuredMs() == 0 || offsetError.Abs() > maxMeasuredOffsetError)
}

// recordMeasuredTime completes next, which replaces the clock history of m at the cluster time timeNs.
func (s *timeSource) recordMeasuredTime(m *cluster.Map, next *clusterpb.ClockHistory, timeNs int64) {
	next.MeasuredMs, next.MeasuredOffsetMs = m.Header.ClockHistory.GetMeasuredMs(), m.Header.ClockHistory.GetMeasuredOffsetMs()
	if s.measured.mayPublish() {
		measuredNs := s.readMeasuredNs()
		next.MeasuredMs, next.MeasuredOffsetMs = time.Duration(measuredNs).Milliseconds(), time.Duration(timeNs-measuredNs).Milliseconds()
	}
}

// limitFirstMeasuredTime follows reportTime. A node keeps the first measured time that it receives, so that is the one
// of the other nodes, without any lead of this leader.
func (s *timeSource) limitFirstMeasuredTime(m *cluster.Map, heartbeat *controlpb.HeartbeatRequest, response *controlpb.MapResponse) {
	if heartbeat.MeasuredTimeNs != 0 || response.MeasuredTimeNs == 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	carriedNs := chooseClusterTime(s.listSiteClocks(m, clockSample.extrapolateMeasuredTimeNs), response.MeasuredTimeNs)
	if time.Duration(response.MeasuredTimeNs-carriedNs) <= clusterpb.MaxMeasuredLead { // Otherwise too few nodes have that time.
		response.MeasuredTimeNs = min(response.MeasuredTimeNs, carriedNs)
	}
}
