package server

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/release"
)

func TestChooseClusterTime(t *testing.T) {
	const slow, correct, fast = int64(time.Hour), int64(2 * time.Hour), int64(3 * time.Hour)
	for name, test := range map[string]struct {
		siteClocks            [][]int64
		currentNs, expectedNs int64
	}{
		"the largest site is fast":           {[][]int64{{fast, fast, fast}, {correct}, {correct}}, 0, correct},
		"one node of each site is wrong":     {[][]int64{{fast, correct, correct}, {correct, fast, correct}, {correct, correct, slow}}, 0, correct},
		"half of two sites is slow":          {[][]int64{{slow, correct}, {correct, slow}, {correct}}, correct, correct},
		"one of two sites is slow":           {[][]int64{{slow, slow}, {correct}}, correct, correct},
		"both of two sites move":             {[][]int64{{fast}, {fast}}, correct, fast},
		"one site is alone":                  {[][]int64{{fast}}, correct, 0},
		"two sites start and disagree":       {[][]int64{{fast, fast}, {correct}}, 0, 0},
		"two sites start with one slow node": {[][]int64{{slow, correct}, {correct, correct, correct}}, 0, correct},
	} {
		if actual := chooseClusterTime(test.siteClocks, test.currentNs); actual != test.expectedNs {
			t.Errorf("%s: time %d, expected %d", name, actual, test.expectedNs)
		}
	}
}

func TestDelayedHeartbeatIsNoClockSample(t *testing.T) {
	nowNs := time.Now().UnixNano()
	source := newTimeSource(control.NewClock(time.Now), 0, 0)
	source.SetTime(nowNs, 0)
	sentNs := nowNs - int64(time.Minute)
	source.recordHeartbeat(cluster.NewEmptyMap(), 1, &controlpb.HeartbeatRequest{WallTimeNs: sentNs, ClusterTimeNs: sentNs})
	if offset := source.computeOffset(1); offset != 0 {
		t.Errorf("clock offset %s, expected 0", offset)
	}
}

func TestRestartedLeaderIgnoresStepsOfRunningNodes(t *testing.T) {
	const stepNs = int64(40 * 24 * time.Hour)
	m := cluster.NewEmptyMap()
	m.Nodes = map[uint32]*clusterpb.Node{1: {Site: 0}, 2: {Site: 1}, 3: {Site: 2}}
	for _, senderIDs := range [][]uint32{{1, 2, 3}, {2, 3, 1}} {
		source := newTimeSource(control.NewClock(time.Now), 0, 0)
		for _, nodeID := range senderIDs {
			heartbeat := &controlpb.HeartbeatRequest{WallTimeNs: time.Now().UnixNano()}
			if nodeID != 1 {
				heartbeat.WallTimeNs += stepNs
				heartbeat.WallClockStepNs = stepNs
			}
			source.recordHeartbeat(m, nodeID, heartbeat)
		}
		if !control.AreClocksClose(source.ReadNs(), time.Now().UnixNano()) {
			t.Errorf("senders %v: the cluster time is %v, expected %v", senderIDs, time.Unix(0, source.ReadNs()), time.Now())
		}
	}
}

func TestRestartedLeaderUsesOnlyAConfirmedTimeOfARunningSite(t *testing.T) {
	for name, test := range map[string]struct {
		restartedOffset, runningOffset, outage time.Duration
		hasStepBack                            bool
	}{
		"restarted sites are ahead":           {restartedOffset: time.Hour},
		"restarted sites are behind":          {restartedOffset: -time.Hour},
		"clocks stopped during the outage":    {restartedOffset: -time.Hour, outage: time.Hour},
		"the running site was paused":         {runningOffset: -time.Hour},
		"it was paused before an outage":      {runningOffset: -time.Hour, outage: 10 * time.Minute},
		"the running site missed a step back": {runningOffset: time.Hour, hasStepBack: true},
	} {
		for _, senderIDs := range [][]uint32{{1, 2, 3}, {3, 1, 2}, {1, 3, 2}} {
			m := cluster.NewEmptyMap()
			m.Nodes = map[uint32]*clusterpb.Node{1: {Site: 0}, 2: {Site: 1}, 3: {Site: 2}}
			storedTime := time.Now().Add(-test.outage)
			m.Header.ClusterVersion = uint32(release.Release040)
			m.Header.ClockHistory = &clusterpb.ClockHistory{ElapsedMs: storedTime.UnixMilli()}
			if test.hasStepBack {
				m.Header.ClockHistory.ElapsedMs += test.runningOffset.Milliseconds()
				m.Header.ClockHistory.AddStep(storedTime.UnixMilli())
				m.Header.TimeEpoch = 1
			}
			source := newTimeSource(control.NewClock(time.Now), m.Header.TimeEpoch, storedTime.Add(-maxTimeRecordAge).UnixNano())
			for _, nodeID := range senderIDs {
				heartbeat := &controlpb.HeartbeatRequest{WallTimeNs: time.Now().Add(test.restartedOffset).UnixNano()}
				if nodeID == 3 {
					heartbeat.WallTimeNs = time.Now().Add(test.runningOffset).UnixNano()
					heartbeat.ClusterTimeNs = heartbeat.WallTimeNs
				}
				source.recordHeartbeat(m, nodeID, heartbeat)
				m.Header.ClockHistory = source.updateTime(m, false)
			}
			source.firstVoteAt = source.firstVoteAt.Add(-maxTimeRecordAge)
			m.Header.ClockHistory = source.updateTime(m, false)
			source.updateTime(m, false)
			if !control.AreClocksClose(source.ReadNs(), time.Now().UnixNano()) {
				t.Errorf("%s, senders %v: the cluster time is %v, expected %v", name, senderIDs, time.Unix(0, source.ReadNs()), time.Now())
			}
		}
	}
}

// timeModel is a leader's time source with one node in each site.
type timeModel struct {
	*timeSource
	clusterMap *cluster.Map
}

func newTimeModel(nodeClock *control.Clock, timeEpoch uint64, recorded time.Time) timeModel {
	m := cluster.NewEmptyMap()
	m.Nodes = map[uint32]*clusterpb.Node{1: {Site: 0}, 2: {Site: 1}, 3: {Site: 2}}
	m.Header.ClusterVersion, m.Header.TimeEpoch = uint32(release.TimeRecords), timeEpoch
	m.Header.ClockHistory = &clusterpb.ClockHistory{ElapsedMs: recorded.UnixMilli()}
	return timeModel{newTimeSource(nodeClock, timeEpoch, recorded.UnixNano()), m}
}

// runFor sends the heartbeats of buildHeartbeat for duration, and requires each reported time to be expectedOffset from the true one.
func (m timeModel) runFor(t *testing.T, duration, expectedOffset time.Duration, buildHeartbeat func(nodeID uint32, now time.Time) *controlpb.HeartbeatRequest) {
	t.Helper()
	response := &controlpb.MapResponse{}
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(membershipInterval) {
		for nodeID := range m.clusterMap.Nodes {
			m.recordHeartbeat(m.clusterMap, nodeID, buildHeartbeat(nodeID, time.Now()))
			m.reportTime(response)
			if offset := time.Until(time.Unix(0, response.ClusterTimeNs)); response.ClusterTimeNs != 0 && (offset-expectedOffset).Abs() > clockTolerance {
				t.Fatalf("the cluster time has offset %v, expected %v", offset, expectedOffset)
			}
		}
		m.clusterMap.Header.ClockHistory = m.updateTime(m.clusterMap, false)
	}
	if response.ClusterTimeNs == 0 || response.TimeEpoch != m.clusterMap.Header.TimeEpoch {
		t.Fatalf("the response is {%v}, expected a time of epoch %d", response, m.clusterMap.Header.TimeEpoch)
	}
}

func TestRestartedLeaderContinuesFromRunningNodesWhoseClocksAreBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newTimeModel(control.NewClock(time.Now), 0, time.Now().Add(-10*time.Minute))
		m.runFor(t, 10*time.Second, 0, func(_ uint32, now time.Time) *controlpb.HeartbeatRequest {
			return &controlpb.HeartbeatRequest{WallTimeNs: now.Add(-time.Hour).UnixNano(), ClusterTimeNs: now.UnixNano()}
		})
	})
}

func TestRestartedLeaderStartsNeitherBeforeNorBeyondAFreshRecord(t *testing.T) {
	for _, wallOffset := range []time.Duration{0, -time.Second, -time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			m := newTimeModel(control.NewClock(time.Now), 0, time.Now())
			// The time slews toward the wall clocks after the first vote.
			m.runFor(t, maxTimeRecordAge+membershipInterval, 0, func(_ uint32, now time.Time) *controlpb.HeartbeatRequest {
				return &controlpb.HeartbeatRequest{WallTimeNs: now.Add(wallOffset).UnixNano()}
			})
		})
	}
}

func TestLeaderThatMissedAResetDoesNotUndoIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodeClock := control.NewClock(time.Now)
		nodeClock.SetTime(time.Now().Add(time.Hour).UnixNano(), 0)
		m := newTimeModel(nodeClock, 7, time.Now())
		m.runFor(t, 10*time.Second, 0, func(_ uint32, now time.Time) *controlpb.HeartbeatRequest {
			return &controlpb.HeartbeatRequest{WallTimeNs: now.UnixNano(), WallClockStepNs: -int64(time.Hour), ClusterTimeNs: now.Add(time.Hour).UnixNano()}
		})
	})
}

func TestLeaderFollowsAResetThatCommitsAfterItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodeClock := control.NewClock(time.Now)
		nodeClock.SetTime(time.Now().Add(time.Hour).UnixNano(), 0)
		m := newTimeModel(nodeClock, 0, nodeClock.Now())
		buildHeartbeat := func(_ uint32, now time.Time) *controlpb.HeartbeatRequest {
			return &controlpb.HeartbeatRequest{WallTimeNs: now.UnixNano(), ClusterTimeNs: now.Add(time.Hour).UnixNano()}
		}
		m.runFor(t, 5*time.Second, time.Hour, buildHeartbeat)
		header, _, err := m.planReset(m.clusterMap)
		if err != nil {
			t.Fatal(err)
		}
		m.clusterMap.Header = header
		m.updateTime(m.clusterMap, false)
		m.runFor(t, 5*time.Second, 0, buildHeartbeat)
	})
}

func TestJumpOfTheLeadersMonotonicClockDoesNotMoveTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodeClock := control.NewClock(time.Now)
		nodeClock.SetTime(time.Now().UnixNano(), 0)
		m := newTimeModel(nodeClock, 0, time.Now())
		// The leader measures an hour that does not pass for the nodes.
		time.Sleep(time.Hour)
		m.runFor(t, 10*time.Second, -time.Hour, func(_ uint32, now time.Time) *controlpb.HeartbeatRequest {
			return &controlpb.HeartbeatRequest{WallTimeNs: now.Add(-time.Hour).UnixNano(), ClusterTimeNs: now.Add(-time.Hour).UnixNano()}
		})
	})
}

func TestSmallCorrectionsThatAddUpToAStepOnlySlowTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const correction = -31 * time.Second
		nodeClock := control.NewClock(time.Now)
		nodeClock.SetTime(time.Now().UnixNano(), 0)
		m := newTimeModel(nodeClock, 0, time.Now())
		for _, offset := range []time.Duration{correction, 2 * correction} {
			for end := time.Now().Add(6 * time.Minute); time.Now().Before(end); {
				previousNs := m.ReadNs()
				time.Sleep(membershipInterval)
				for nodeID := range m.clusterMap.Nodes {
					m.recordHeartbeat(m.clusterMap, nodeID, &controlpb.HeartbeatRequest{WallTimeNs: time.Now().Add(offset).UnixNano(), ClusterTimeNs: m.ReadNs()})
				}
				m.clusterMap.Header.ClockHistory = m.updateTime(m.clusterMap, false)
				if advance := time.Duration(m.ReadNs() - previousNs); advance < membershipInterval*3/4 {
					t.Fatalf("the cluster time advanced by %v in %v", advance, membershipInterval)
				}
			}
		}
		offset, steps := time.Until(m.Now()), m.clusterMap.Header.ClockHistory.Steps
		if (offset-2*correction).Abs() > clockTolerance || len(steps) != 1 {
			t.Errorf("the cluster time has offset %v and the steps %v, expected %v and one step", offset, steps, 2*correction)
		}
	})
}

func TestRestartedLeaderWaitsForASecondNodeOfASiteThatWasDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newTimeModel(control.NewClock(time.Now), 0, time.Now().Add(-90*time.Second))
		m.clusterMap.Nodes[4] = &clusterpb.Node{Site: 2, Down: true}
		buildHeartbeat := func(nodeID uint32, now time.Time) *controlpb.HeartbeatRequest {
			heartbeat := &controlpb.HeartbeatRequest{WallTimeNs: now.Add(-time.Hour).UnixNano()}
			if m.clusterMap.Nodes[nodeID].Site == 2 {
				heartbeat.WallClockStepNs, heartbeat.ClusterTimeNs = -int64(time.Hour), now.UnixNano()
			}
			return heartbeat
		}
		for _, nodeID := range []uint32{1, 2, 3} {
			m.recordHeartbeat(m.clusterMap, nodeID, buildHeartbeat(nodeID, time.Now()))
		}
		m.runFor(t, 5*time.Second, 0, buildHeartbeat)
	})
}

func TestLargerOfTwoSitesDoesNotMoveTheTimeThatTheirNodesHaveKept(t *testing.T) {
	for _, clockOffset := range []time.Duration{50 * time.Second, -50 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			m := newTimeModel(control.NewClock(time.Now), 0, time.Now().Add(-190*time.Second))
			m.clusterMap.Nodes = map[uint32]*clusterpb.Node{1: {Site: 0}, 2: {Site: 0}, 3: {Site: 1}}
			m.runFor(t, 10*time.Second, 0, func(nodeID uint32, now time.Time) *controlpb.HeartbeatRequest {
				heartbeat := &controlpb.HeartbeatRequest{WallTimeNs: now.UnixNano(), ClusterTimeNs: now.UnixNano()}
				if nodeID != 3 {
					heartbeat.WallTimeNs += int64(clockOffset)
				}
				return heartbeat
			})
		})
	}
}
