package server

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/control/controlpb"
)

const (
	// clockSampleLifetime is how long the wall clock in a heartbeat counts.
	clockSampleLifetime = 5 * time.Second
	// maxClockSampleDelay is the longest transit time of a heartbeat whose wall clock counts.
	maxClockSampleDelay = 500 * time.Millisecond
	// clockTolerance is how far the cluster time may be from the median before it is stepped.
	clockTolerance = 50 * time.Millisecond
	// slewDivisor limits a correction backwards to this fraction of the elapsed time.
	slewDivisor = 10
	// maxLeaderPause is how long the leader's monotonic clock may advance without any heartbeat before it is suspect.
	maxLeaderPause = time.Minute
	// maxNodeTimeLead is how far the time of a new leader's node may be beyond the record, which can be as old as the clock history.
	maxNodeTimeLead = control.MaxClockDifference + clusterpb.MaxUnrecordedTime
	// queuedHeartbeatTimeout is how long the heartbeats that were sent during such a pause take to arrive.
	queuedHeartbeatTimeout = 2 * time.Second
)

// timeSource derives the cluster time on the leader from the wall clocks in heartbeats.
//
// Each site votes with the median clock of its nodes, and the cluster time is the median of the
// three votes. It therefore lies between the votes of two sites, whatever the third reports. If one
// site is absent, the current cluster time takes its vote, so the time moves only in a direction on
// which both other sites agree. With fewer than two votes, the monotonic clock alone carries it.
//
// A time server can step the wall clocks of all sites at once, and nodes can restart with wrong ones. Where the vote would
// move the time by more than a minute, or the time is unknown, the clocks therefore vote without their steps and start
// offsets, unless isStepConfirmed.
//
// The vote never steps the time back. It slows the time down if it is up to a minute earlier, and is ignored otherwise.
// Only leader.resetTime steps back. It starts a new time epoch, after which the times of other epochs count for nothing.
//
// A new leader starts from the time that its node had from the previous one. If it has none, the start offsets refer to
// the time of a site that kept running, and the first time is at least computeMinStartTime. A vote that is too late
// cannot be told from the end of an outage, so the clock history keeps it from ending a period early.
type timeSource struct {
	*control.Clock

	// resetToken is held from the plan of a reset until the time has followed it, and during updateTime. It precedes mutex.
	// It is a channel because it is held during a commit, and virtual time stands still while a goroutine waits for a mutex.
	resetToken chan struct{}
	// mutex guards the fields below.
	mutex    sync.Mutex
	samples  map[uint32]clockSample
	steps    *stepDetector
	measured measuredClock
	// siteTimesNs holds the vote of each site, if the last ones established no time.
	siteTimesNs []int64
	// laterSiteTimeNs is the last result of listLaterSiteTime.
	laterSiteTimeNs []int64
	// firstVoteAt is when two sites first had a vote while the time was unknown.
	firstVoteAt time.Time
	// adjustedAt is when the time last followed a vote.
	adjustedAt time.Time
	// recordedNs is a time that the cluster time had reached at recordedAt, or zero in a new cluster.
	recordedNs int64
	recordedAt time.Time
	// activeAt is the time of the last heartbeat or update. Heartbeats before resumesAt are ignored.
	activeAt, resumesAt time.Time
}

type clockSample struct {
	writerID           uint64
	wallTimeNs, stepNs int64
	// startOffsetNs is the wall clock, without its steps, minus the cluster time at the first sample that had one.
	// It is zero once the two have agreed.
	startOffsetNs  int64
	hasStartOffset bool
	// clusterTimeNs is the node's cluster time in the present time epoch, or zero.
	clusterTimeNs int64
	// elapsedNs is the node's boot clock plus bootOriginNs, which made it equal to that of the stepDetector at the first sample.
	elapsedNs, bootOriginNs int64
	// measuredNs is the measured time that the node has carried, or zero.
	measuredNs int64
	receivedAt time.Time
}

// extrapolateNs returns what the sampled wall clock shows now.
func (s clockSample) extrapolateNs() int64 { return s.wallTimeNs + int64(time.Since(s.receivedAt)) }

func (s clockSample) extrapolateWithoutStepsNs() int64 { return s.extrapolateNs() - s.stepNs }

func (s clockSample) extrapolateWithoutOffsetsNs() int64 {
	return s.extrapolateWithoutStepsNs() - s.startOffsetNs
}

func (s clockSample) extrapolateElapsedNs() int64 {
	return s.elapsedNs + int64(time.Since(s.receivedAt))
}

// extrapolateConfirmedTimeNs returns the node's cluster time if its wall clock confirms that, with or without its steps, and otherwise zero.
func (s clockSample) extrapolateConfirmedTimeNs() int64 {
	if !control.AreClocksClose(s.wallTimeNs, s.clusterTimeNs) && !control.AreClocksClose(s.wallTimeNs-s.stepNs, s.clusterTimeNs) {
		return 0
	}
	return s.clusterTimeNs + int64(time.Since(s.receivedAt))
}

// setStartOffset compares the sampled wall clock with the cluster time referenceNs, unless that is zero.
func (s *clockSample) setStartOffset(referenceNs int64) {
	switch {
	case referenceNs == 0:
	case control.AreClocksClose(s.extrapolateNs(), referenceNs):
		s.startOffsetNs, s.hasStartOffset = 0, true
	case !s.hasStartOffset:
		s.startOffsetNs, s.hasStartOffset = s.extrapolateWithoutStepsNs()-referenceNs, true
	}
}

// newTimeSource starts from nodeClock if that is in timeEpoch, and from no time before recordedNs.
// Far beyond the record, the node's monotonic clock may have jumped. No vote would undo that, so the time starts unknown.
func newTimeSource(nodeClock *control.Clock, timeEpoch uint64, recordedNs int64) *timeSource {
	source := &timeSource{
		Clock: control.NewClock(nodeClock.ReadWallClock), samples: map[uint32]clockSample{}, steps: newStepDetector(),
		recordedNs: recordedNs, recordedAt: time.Now(), activeAt: time.Now(), resetToken: make(chan struct{}, 1),
	}
	nowNs, nodeEpoch := nodeClock.ReadWithEpoch()
	isSuspect := recordedNs != 0 && time.Duration(nowNs-recordedNs) > maxNodeTimeLead
	if nowNs != 0 && nodeEpoch == timeEpoch && !isSuspect {
		source.SetTime(max(nowNs, recordedNs), timeEpoch)
	}
	return source
}

// discardTimeAfterPause makes the time unknown if the monotonic clock may have jumped, because no vote would undo that.
// The nodes' times then establish it again. The caller holds the mutex.
func (s *timeSource) discardTimeAfterPause() {
	now := time.Now()
	if pause := now.Sub(s.activeAt); pause > maxLeaderPause {
		if nowNs := s.ReadNs(); nowNs != 0 {
			s.recordedNs = nowNs - int64(pause)
		}
		s.DiscardTime()
		clear(s.samples)
		s.steps = newStepDetector()
		s.startMeasuredClock(s.measured.confirmedNs)
		s.recordedAt, s.resumesAt, s.firstVoteAt = now, now.Add(queuedHeartbeatTimeout), time.Time{}
	} else if pause > maxMeasuredPause && s.measured.originNs != 0 {
		s.measured.trustedNs = s.readTrustedMeasuredNs(pause)
		s.measured.suspectUntil = now.Add(clockSampleLifetime + membershipInterval)
	}
	s.activeAt = now
}

// recordHeartbeat samples the sender's clocks. It ignores a delayed heartbeat, because after a
// pause of the leader the queued heartbeats would show that every clock is behind.
func (s *timeSource) recordHeartbeat(m *cluster.Map, nodeID uint32, heartbeat *controlpb.HeartbeatRequest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.discardTimeAfterPause()
	nowNs := s.ReadNs()
	isDelayed := nowNs != 0 && heartbeat.ClusterTimeNs != 0 && time.Duration(nowNs-heartbeat.ClusterTimeNs) > maxClockSampleDelay
	if heartbeat.WallTimeNs == 0 || time.Now().Before(s.resumesAt) || isDelayed {
		return
	}
	sample, found := s.samples[nodeID]
	if !found || sample.writerID != heartbeat.WriterId {
		sample = clockSample{writerID: heartbeat.WriterId}
	}
	if sample.receivedAt.IsZero() || heartbeat.BootClockNs == nil {
		sample.bootOriginNs = s.steps.clock.ReadNs() - heartbeat.GetBootClockNs()
	}
	sample.elapsedNs = heartbeat.GetBootClockNs() + sample.bootOriginNs
	sample.wallTimeNs, sample.stepNs, sample.receivedAt = heartbeat.WallTimeNs, heartbeat.WallClockStepNs, time.Now()
	sample.clusterTimeNs, sample.measuredNs = heartbeat.ClusterTimeNs, limitMeasuredTime(m, heartbeat)
	if heartbeat.TimeEpoch != m.Header.TimeEpoch { // The sender has missed a reset, which has accepted the steps of the wall clocks.
		sample.clusterTimeNs, sample.stepNs = 0, 0
	}
	// The sender's cluster time comes first, so that the nodes can correct a leader that has started from too early a time.
	sample.setStartOffset(cmp.Or(sample.clusterTimeNs, nowNs))
	s.samples[nodeID] = sample
	if nowNs == 0 {
		s.followVote(m)
	}
}

// updateTime moves the cluster time to the time that the sites vote for, and returns the clock history that m should have.
func (s *timeSource) updateTime(m *cluster.Map, isHeaderChanging bool) *clusterpb.ClockHistory {
	s.resetToken <- struct{}{}
	defer func() { <-s.resetToken }()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.discardTimeAfterPause()
	if nowNs, timeEpoch := s.ReadWithEpoch(); nowNs != 0 && timeEpoch < m.Header.TimeEpoch { // A reset has committed after its timeout.
		s.followReset(m.Header)
	}
	timeNs := cmp.Or(s.followVote(m), s.ReadNs())
	s.resumeMeasuredTime(m)
	history := s.steps.planHistory(m, timeNs, s.isMeasuredTimeDue(m, timeNs) || isHeaderChanging)
	if history != m.Header.ClockHistory {
		s.recordMeasuredTime(m, history, timeNs)
	}
	return history
}

// followVote returns the time that the sites vote for, within limitStepBack, or zero. It moves the cluster time there,
// unless that is a step which the clock history of m lacks: no node may store a time from after such a step.
func (s *timeSource) followVote(m *cluster.Map) int64 {
	if elapsedNs := chooseClusterTime(s.listSiteClocks(m, clockSample.extrapolateElapsedNs), s.steps.clock.ReadNs()); elapsedNs != 0 {
		s.steps.clock.Adjust(elapsedNs-int64(maxClockSampleDelay), elapsedNs+int64(maxClockSampleDelay), 0)
	} else if s.measured.isSuspect() && time.Until(s.measured.suspectUntil) < maxMeasuredPause {
		s.measured.suspectUntil = time.Now().Add(maxMeasuredPause) // No boot clocks have corrected the jump.
	}
	currentNs, timeEpoch := s.ReadWithEpoch()
	wallClocks := s.listSiteClocks(m, clockSample.extrapolateNs)
	if currentNs == 0 && !s.prepareFirstVote(m, wallClocks) {
		return 0
	}
	timeNs := chooseClusterTime(wallClocks, currentNs)
	if currentNs == 0 || timeNs != 0 && !control.AreClocksClose(timeNs, currentNs) {
		if timeNs < currentNs || !isStepConfirmed(timeNs, wallClocks, s.listSiteClocks(m, clockSample.extrapolateWithoutStepsNs)) {
			timeNs = chooseClusterTime(s.listSiteClocks(m, clockSample.extrapolateWithoutOffsetsNs), currentNs)
		}
	}
	s.siteTimesNs = nil
	if timeNs == 0 {
		if currentNs == 0 && len(wallClocks) >= cluster.SiteCount-1 {
			s.siteTimesNs = s.listSiteTimes(wallClocks)
		}
		return 0
	}
	timeNs = s.limitStepBack(timeNs, currentNs)
	s.laterSiteTimeNs = s.listLaterSiteTime(m, wallClocks, timeNs)
	if _, isStep := s.steps.compareTime(m.Header.GetClockHistory(), timeNs); !isStep {
		// m can precede a reset that the time has followed.
		s.Adjust(timeNs-int64(clockTolerance), timeNs+int64(clockTolerance), max(timeEpoch, m.Header.TimeEpoch))
		s.adjustedAt = time.Now()
	}
	return timeNs
}

// limitStepBack returns the time to which a vote for timeNs may move the cluster time currentNs, which is zero if unknown.
func (s *timeSource) limitStepBack(timeNs, currentNs int64) int64 {
	switch {
	case currentNs == 0:
		return max(timeNs, s.computeMinStartTime())
	case timeNs < currentNs && !control.AreClocksClose(timeNs, currentNs):
		return currentNs
	default:
		return max(timeNs, currentNs-int64(clockTolerance+min(time.Since(s.adjustedAt), time.Second)/slewDivisor))
	}
}

// reportTime sets the times in the response to a heartbeat.
func (s *timeSource) reportTime(response *controlpb.MapResponse) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	response.ClusterTimeNs, response.TimeEpoch = s.ReadWithEpoch()
	response.SiteTimesNs = s.siteTimesNs
	if response.ClusterTimeNs != 0 {
		response.SiteTimesNs = s.laterSiteTimeNs
	}
	if s.measured.mayPublish() && time.Since(s.activeAt) <= maxMeasuredPause {
		response.MeasuredTimeNs = s.readMeasuredNs()
	}
}

// isStepConfirmed reports whether all sites show timeNs, and one of them does so without a step. That is the case
// after the correction of a wrong cluster time, if one site was right all along or has been restarted.
func isStepConfirmed(timeNs int64, wallClocks, steadyClocks [][]int64) bool {
	agrees := func(clocks []int64) bool {
		others := slices.DeleteFunc(slices.Clone(clocks), func(clockNs int64) bool { return control.AreClocksClose(clockNs, timeNs) })
		return 2*len(others) < len(clocks)
	}
	disagrees := func(clocks []int64) bool { return !agrees(clocks) }
	return len(wallClocks) == cluster.SiteCount && !slices.ContainsFunc(wallClocks, disagrees) && slices.ContainsFunc(steadyClocks, agrees)
}

// listSiteClocks returns the clocks of each site in which most live nodes have a recent sample. The caller holds the mutex.
func (s *timeSource) listSiteClocks(m *cluster.Map, readClock func(clockSample) int64) (siteClocks [][]int64) {
	var clocks [cluster.SiteCount][]int64
	var missingCounts [cluster.SiteCount]int
	for nodeID, node := range m.Nodes {
		sample, found := s.samples[nodeID]
		switch {
		case node.State == clusterpb.Node_REMOVED:
		case found && time.Since(sample.receivedAt) <= clockSampleLifetime:
			clocks[node.Site] = append(clocks[node.Site], readClock(sample))
		case !node.Down:
			missingCounts[node.Site]++
		}
	}
	for site := range clocks {
		if len(clocks[site]) > missingCounts[site] {
			siteClocks = append(siteClocks, clocks[site])
		}
	}
	return siteClocks
}

// computeOffset returns a node's wall clock minus the leader's time, or zero without a sample.
func (s *timeSource) computeOffset(nodeID uint32) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sample, found := s.samples[nodeID]
	if !found {
		return 0
	}
	return time.Unix(0, sample.extrapolateNs()).Sub(s.Now())
}

// chooseClusterTime returns the time that siteClocks vote for, or zero if they establish none.
// currentNs is zero if the cluster time is unknown.
func chooseClusterTime(siteClocks [][]int64, currentNs int64) int64 {
	if len(siteClocks) < cluster.SiteCount-1 {
		return 0
	}
	var votes []int64
	for _, clocks := range siteClocks {
		if len(clocks)%2 == 0 && currentNs != 0 {
			clocks = append(slices.Clone(clocks), currentNs) // Half of a site's clocks cannot move its vote.
		}
		votes = append(votes, findMedian(clocks))
	}
	if len(votes) < cluster.SiteCount && currentNs != 0 {
		votes = append(votes, currentNs)
	}
	if len(votes) == cluster.SiteCount {
		return findMedian(votes)
	}
	// Two sites have started without the third. The median of their nodes needs a witness in each.
	// The earlier site then decides, because limitStepBack corrects that from the time that nodes have kept, and nothing corrects a later one.
	medianNs := findMedian(slices.Concat(siteClocks...))
	for site, clocks := range siteClocks {
		witnesses := slices.DeleteFunc(slices.Clone(clocks), func(clockNs int64) bool { return !control.AreClocksClose(clockNs, medianNs) })
		if len(witnesses) == 0 {
			return 0
		}
		votes[site] = findMedian(witnesses)
	}
	return slices.Min(votes)
}

// findMedian sorts values and returns the middle one, or the lower of the two middle ones.
func findMedian(values []int64) int64 {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
