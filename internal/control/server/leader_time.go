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
	// slewDivisor limits a correction backwards of up to a minute to this fraction of the elapsed time.
	slewDivisor = 10
	// thirdSiteTimeout is how long two sites without a cluster time wait for the third, which may have kept it.
	thirdSiteTimeout = 4 * time.Second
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
// A new leader starts from the time that its node had from the previous one. If it has none, the start offsets refer to
// the time of a site that kept running. No stored time binds the vote, so a time that
// was wrong has no effect after the clocks are corrected. The clock history keeps it from ending a period early.
type timeSource struct {
	*control.Clock

	// mutex guards the fields below.
	mutex   sync.Mutex
	samples map[uint32]clockSample
	steps   *stepDetector
	// siteTimesNs holds the vote of each site, if the last ones established no time.
	siteTimesNs []int64
	// firstVoteAt is when two sites first had a vote while the time was unknown.
	firstVoteAt time.Time
	// adjustedAt is when the time last followed a vote.
	adjustedAt time.Time
}

type clockSample struct {
	writerID           uint64
	wallTimeNs, stepNs int64
	// startOffsetNs is the wall clock, without its steps, minus the cluster time at the first sample that had one.
	// It is zero once the two have agreed.
	startOffsetNs  int64
	hasStartOffset bool
	// clusterTimeNs is the node's cluster time, if its wall clock confirms that with or without its steps.
	clusterTimeNs int64
	// elapsedNs is the node's boot clock plus bootOriginNs, which made it equal to that of the stepDetector at the first sample.
	elapsedNs, bootOriginNs int64
	receivedAt              time.Time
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

// extrapolateClusterTimeNs returns zero if the sample has no cluster time.
func (s clockSample) extrapolateClusterTimeNs() int64 {
	if s.clusterTimeNs == 0 {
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

func newTimeSource(nodeClock *control.Clock) *timeSource {
	source := &timeSource{Clock: control.NewClock(nodeClock.ReadWallClock), samples: map[uint32]clockSample{}, steps: newStepDetector()}
	if nowNs := nodeClock.ReadNs(); nowNs != 0 {
		source.Adjust(nowNs, nowNs)
	}
	return source
}

// recordHeartbeat samples the sender's clocks. It ignores a delayed heartbeat, because after a
// pause of the leader the queued heartbeats would show that every clock is behind.
func (s *timeSource) recordHeartbeat(m *cluster.Map, nodeID uint32, heartbeat *controlpb.HeartbeatRequest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	nowNs := s.ReadNs()
	isDelayed := nowNs != 0 && heartbeat.ClusterTimeNs != 0 && time.Duration(nowNs-heartbeat.ClusterTimeNs) > maxClockSampleDelay
	if heartbeat.WallTimeNs == 0 || isDelayed {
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
	// The sender's cluster time comes first, so that the nodes can correct a leader that has started from a wrong one.
	sample.setStartOffset(cmp.Or(heartbeat.ClusterTimeNs, nowNs))
	sample.clusterTimeNs = 0
	if control.AreClocksClose(sample.wallTimeNs-sample.stepNs, heartbeat.ClusterTimeNs) || control.AreClocksClose(sample.wallTimeNs, heartbeat.ClusterTimeNs) {
		sample.clusterTimeNs = heartbeat.ClusterTimeNs
	}
	s.samples[nodeID] = sample
	if nowNs == 0 {
		s.followVote(m)
	}
}

// updateTime moves the cluster time to the time that the sites vote for, and returns the clock history that m should have.
func (s *timeSource) updateTime(m *cluster.Map, isHeaderChanging bool) *clusterpb.ClockHistory {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	timeNs := cmp.Or(s.followVote(m), s.ReadNs())
	return s.steps.planHistory(m, timeNs, s.ReadNs(), isHeaderChanging)
}

// followVote returns the time that the sites vote for, or zero. It moves the cluster time there, unless that is a step
// which the clock history of m lacks: no node may store a time from after such a step.
func (s *timeSource) followVote(m *cluster.Map) int64 {
	if elapsedNs := chooseClusterTime(s.listSiteClocks(m, clockSample.extrapolateElapsedNs), s.steps.clock.ReadNs()); elapsedNs != 0 {
		s.steps.clock.Adjust(elapsedNs-int64(maxClockSampleDelay), elapsedNs+int64(maxClockSampleDelay))
	}
	currentNs, wallClocks := s.ReadNs(), s.listSiteClocks(m, clockSample.extrapolateNs)
	if currentNs == 0 && !s.prepareFirstVote(m, len(wallClocks)) {
		return 0
	}
	timeNs := chooseClusterTime(wallClocks, currentNs)
	if currentNs == 0 || timeNs != 0 && !control.AreClocksClose(timeNs, currentNs) {
		if !isStepConfirmed(timeNs, wallClocks, s.listSiteClocks(m, clockSample.extrapolateWithoutStepsNs)) {
			timeNs = chooseClusterTime(s.listSiteClocks(m, clockSample.extrapolateWithoutOffsetsNs), currentNs)
		}
	}
	s.siteTimesNs = nil
	if timeNs != 0 {
		if _, isStep := s.steps.compareTime(m.Header.GetClockHistory(), timeNs); !isStep {
			s.adjustTime(m, timeNs)
		}
	} else if currentNs == 0 && len(wallClocks) >= cluster.SiteCount-1 {
		for _, clocks := range wallClocks {
			s.siteTimesNs = append(s.siteTimesNs, findMedian(clocks))
		}
		slices.Sort(s.siteTimesNs)
	}
	return timeNs
}

// adjustTime moves the cluster time to timeNs, but only slows it down if that is up to a minute earlier. After such a step,
// the time floor of a range would give all writes the same Last-Modified until the time had caught up.
func (s *timeSource) adjustTime(m *cluster.Map, timeNs int64) {
	currentNs := s.ReadNs()
	if currentNs == 0 && m.Header.GetClockHistory() != nil {
		currentNs = s.findRunningTime(m)
	}
	if currentNs > timeNs+int64(clockTolerance) && control.AreClocksClose(timeNs, currentNs) {
		timeNs = max(timeNs, currentNs-int64(clockTolerance+min(time.Since(s.adjustedAt), time.Second)/slewDivisor))
	}
	s.Adjust(timeNs-int64(clockTolerance), timeNs+int64(clockTolerance))
	s.adjustedAt = time.Now()
}

// prepareFirstVote gives restarted nodes their start offsets from a site that kept the time, and reports whether
// siteCount sites may establish the unknown time now.
func (s *timeSource) prepareFirstVote(m *cluster.Map, siteCount int) bool {
	if m.Header.GetClockHistory() == nil || siteCount < cluster.SiteCount-1 {
		return true
	}
	if s.firstVoteAt.IsZero() {
		s.firstVoteAt = time.Now()
	}
	runningNs := s.findRunningTime(m)
	for nodeID, sample := range s.samples {
		if !sample.hasStartOffset {
			sample.setStartOffset(runningNs)
			s.samples[nodeID] = sample
		}
	}
	return runningNs != 0 || siteCount == cluster.SiteCount && !s.mayReportRunningTime(m) || time.Since(s.firstVoteAt) >= thirdSiteTimeout
}

// mayReportRunningTime reports whether the live nodes without a sample could give a site a majority with a cluster time.
func (s *timeSource) mayReportRunningTime(m *cluster.Map) bool {
	var margins [cluster.SiteCount]int
	var isIncomplete [cluster.SiteCount]bool
	for nodeID, node := range m.Nodes {
		switch sample, found := s.samples[nodeID]; {
		case node.State == clusterpb.Node_REMOVED || !found && node.Down:
		case found && sample.clusterTimeNs == 0:
			margins[node.Site]--
		default:
			margins[node.Site]++
			isIncomplete[node.Site] = isIncomplete[node.Site] || !found
		}
	}
	for site, margin := range margins {
		if margin > 0 && isIncomplete[site] {
			return true
		}
	}
	return false
}

// findRunningTime returns the cluster time that most nodes of a site have kept. It returns zero if there is none, or
// two sites disagree. The clock history must confirm it, because a site that was paused or cut off can have a wrong one.
func (s *timeSource) findRunningTime(m *cluster.Map) (runningNs int64) {
	for _, clocks := range s.listSiteClocks(m, clockSample.extrapolateClusterTimeNs) {
		siteNs := findMedian(clocks)
		if siteNs == 0 || !m.Header.ClockHistory.IsContinuedBy(time.Unix(0, siteNs)) {
			continue
		}
		if runningNs != 0 && !control.AreClocksClose(runningNs, siteNs) {
			return 0
		}
		runningNs = siteNs
	}
	return runningNs
}

// reportTime sets the times in the response to a heartbeat.
func (s *timeSource) reportTime(response *controlpb.MapResponse) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	response.ClusterTimeNs, response.SiteTimesNs = s.ReadNs(), s.siteTimesNs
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
	medianNs := findMedian(slices.Concat(siteClocks...))
	isWitness := func(clockNs int64) bool { return control.AreClocksClose(clockNs, medianNs) }
	for _, clocks := range siteClocks {
		if !slices.ContainsFunc(clocks, isWitness) {
			return 0
		}
	}
	return medianNs
}

// findMedian sorts values and returns the middle one, or the lower of the two middle ones.
func findMedian(values []int64) int64 {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
