package server

import (
	"context"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/control/state"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/timing"
)

const (
	// timeRecordInterval plus a heartbeat interval is the measured time that a crash of all nodes loses.
	timeRecordInterval = time.Second
	// maxTimeRecordAge is how far the cluster time can be beyond its record while control has a quorum. A leader without
	// a time waits at most this long for nodes that have kept it, so the record plus the wait is never in the future.
	maxTimeRecordAge = 4 * time.Second
	// minRunningNodeCount keeps the monotonic clock of one node from setting the first time.
	minRunningNodeCount = 2
)

// runTimeRecords stores the cluster time, so that a restart with clocks that are behind does not step it back.
func (l *leader) runTimeRecords(ctx context.Context) {
	for recordedMs := int64(0); ; {
		record, _ := l.timeSource.buildTimeRecord(l.getMap())
		isDue := cluster.Duration(record.TimeMs-recordedMs).Abs() >= timeRecordInterval-control.RetryInterval
		if record.TimeMs != 0 && isDue && l.getMap().Supports(release.TimeRecords) {
			if _, err := l.propose(ctx, &controlpb.Command{Operation: &controlpb.Command_RecordTime{RecordTime: record}}); err == nil {
				recordedMs = record.TimeMs
			}
		}
		if !timing.Sleep(ctx, control.RetryInterval) {
			return
		}
	}
}

// buildTimeRecord returns the record to store, and the present measured time. An unknown time is zero.
func (s *timeSource) buildTimeRecord(m *cluster.Map) (record *controlpb.TimeRecord, measuredMs int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.discardTimeAfterPause()
	nowNs, timeEpoch := s.ReadWithEpoch()
	measuredMs = time.Duration(s.confirmMeasuredTime(m)).Milliseconds()
	return &controlpb.TimeRecord{
		TimeMs: time.Duration(nowNs).Milliseconds(), TimeEpoch: timeEpoch, MeasuredMs: time.Duration(s.measured.confirmedNs).Milliseconds(),
	}, measuredMs
}

// loadTimeSource sets l.timeSource. The local map must include the commands of earlier terms.
func (l *leader) loadTimeSource(ctx context.Context) error {
	view, err := l.host.Read(ctx, control.GroupID)
	if err != nil {
		return err
	}
	defer view.Close()
	header := l.getMap().Header
	record, err := state.ReadTimeRecord(view, header)
	if err != nil {
		return err
	}
	l.timeSource = newTimeSource(l.config.Client.Clock(), header.TimeEpoch, int64(cluster.Duration(record.TimeMs)))
	l.timeSource.startMeasuredClock(int64(cluster.Duration(record.MeasuredMs)))
	return nil
}

// prepareFirstVote gives restarted nodes their start offsets from a site that kept the time, and reports whether
// the sites with wallClocks may establish the unknown time now.
func (s *timeSource) prepareFirstVote(m *cluster.Map, wallClocks [][]int64) bool {
	if s.recordedNs == 0 || len(wallClocks) < cluster.SiteCount-1 {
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
	switch {
	case time.Since(s.firstVoteAt) >= maxTimeRecordAge:
		return true
	case runningNs != 0: // The other nodes of a site that was down may follow its first.
		return len(s.listRunningTimes()) >= minRunningNodeCount
	default:
		return len(wallClocks) == cluster.SiteCount && s.hasEverySample(m) && chooseClusterTime(wallClocks, 0) >= s.recordedNs+int64(maxTimeRecordAge)
	}
}

// hasEverySample reports whether no live node may yet report a cluster time.
func (s *timeSource) hasEverySample(m *cluster.Map) bool {
	for nodeID, node := range m.Nodes {
		if _, found := s.samples[nodeID]; !found && !node.Down && node.State != clusterpb.Node_REMOVED {
			return false
		}
	}
	return true
}

// findRunningTime returns the cluster time that most nodes of a site have kept. It returns zero if there is none, or
// two sites disagree. The record must confirm it, because the clocks of a suspended machine can stop.
func (s *timeSource) findRunningTime(m *cluster.Map) (runningNs int64) {
	for _, clocks := range s.listSiteClocks(m, clockSample.extrapolateConfirmedTimeNs) {
		siteNs := findMedian(clocks)
		if siteNs == 0 || siteNs < s.recordedNs {
			continue
		}
		if runningNs != 0 && !control.AreClocksClose(runningNs, siteNs) {
			return 0
		}
		runningNs = siteNs
	}
	return runningNs
}

// computeMinStartTime returns a time that the cluster time has certainly reached: the record plus the time since it
// was read, or the median of the nodes that have kept the cluster time.
func (s *timeSource) computeMinStartTime() int64 {
	var minNs int64
	if s.recordedNs != 0 {
		minNs = s.recordedNs + int64(time.Since(s.recordedAt))
	}
	if runningTimesNs := s.listRunningTimes(); len(runningTimesNs) >= minRunningNodeCount {
		minNs = max(minNs, findMedian(runningTimesNs))
	}
	return minNs
}

func (s *timeSource) listRunningTimes() (timesNs []int64) {
	for _, sample := range s.samples {
		if sample.clusterTimeNs != 0 {
			timesNs = append(timesNs, sample.clusterTimeNs+int64(time.Since(sample.receivedAt)))
		}
	}
	return timesNs
}

// listSiteTimes returns the vote of each site in ascending order. Gateways check expiries against the last element,
// so computeMinStartTime follows if it is later.
func (s *timeSource) listSiteTimes(wallClocks [][]int64) (timesNs []int64) {
	for _, clocks := range wallClocks {
		timesNs = append(timesNs, findMedian(clocks))
	}
	slices.Sort(timesNs)
	if minNs := s.computeMinStartTime(); minNs > timesNs[len(timesNs)-1] {
		timesNs = append(timesNs, minNs)
	}
	return timesNs
}

// listLaterSiteTime returns the latest vote of wallClocks, if that is after timeNs and two sites have started far behind timeNs.
// The cluster time may then have lost an outage, so gateways serve nothing that has expired by that vote.
func (s *timeSource) listLaterSiteTime(m *cluster.Map, wallClocks [][]int64, timeNs int64) []int64 {
	var slowSiteCount int
	for _, clocks := range s.listSiteClocks(m, clockSample.extrapolateWithoutStepsNs) {
		if time.Duration(timeNs-findMedian(clocks)) > control.MaxClockDifference {
			slowSiteCount++
		}
	}
	var latestNs int64
	for _, clocks := range wallClocks {
		latestNs = max(latestNs, findMedian(clocks))
	}
	if slowSiteCount < cluster.SiteCount-1 || time.Duration(latestNs-timeNs) <= maxClockSampleDelay {
		return nil
	}
	return []int64{latestNs}
}
