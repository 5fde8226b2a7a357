package server

import (
	"testing"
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
	source := newTimeSource(control.NewClock(time.Now))
	source.Adjust(nowNs, nowNs)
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
		source := newTimeSource(control.NewClock(time.Now))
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
			}
			source := newTimeSource(control.NewClock(time.Now))
			for _, nodeID := range senderIDs {
				heartbeat := &controlpb.HeartbeatRequest{WallTimeNs: time.Now().Add(test.restartedOffset).UnixNano()}
				if nodeID == 3 {
					heartbeat.WallTimeNs = time.Now().Add(test.runningOffset).UnixNano()
					heartbeat.ClusterTimeNs = heartbeat.WallTimeNs
				}
				source.recordHeartbeat(m, nodeID, heartbeat)
				m.Header.ClockHistory = source.updateTime(m, false)
			}
			source.updateTime(m, false)
			if !control.AreClocksClose(source.ReadNs(), time.Now().UnixNano()) {
				t.Errorf("%s, senders %v: the cluster time is %v, expected %v", name, senderIDs, time.Unix(0, source.ReadNs()), time.Now())
			}
		}
	}
}
