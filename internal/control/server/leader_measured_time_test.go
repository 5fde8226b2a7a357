package server

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/release"
)

// readMeasuredMs returns the measured time by which retentions end.
func (m timeModel) readMeasuredMs() int64 {
	_, measuredMs := m.buildTimeRecord(m.clusterMap)
	return measuredMs
}

// buildExactHeartbeat returns a heartbeat in which every clock shows now.
func buildExactHeartbeat(now time.Time) *controlpb.HeartbeatRequest {
	nowNs := now.UnixNano()
	return &controlpb.HeartbeatRequest{WallTimeNs: nowNs, BootClockNs: &nowNs, ClusterTimeNs: nowNs, MeasuredTimeNs: nowNs}
}

// Virtual time is the leader's monotonic clock, so the clocks of the nodes lag behind it after the jump.
func TestJumpOfTheLeadersMonotonicClockAddsNoMeasuredTime(t *testing.T) {
	t.Run("with heartbeats", func(t *testing.T) { checkMonotonicClockJump(t, 0) })
	t.Run("without heartbeats", func(t *testing.T) { checkMonotonicClockJump(t, 20) })
}

// checkMonotonicClockJump drops the heartbeats of the first silentRoundCount rounds after the jump.
func checkMonotonicClockJump(t *testing.T, silentRoundCount int) {
	synctest.Test(t, func(t *testing.T) {
		const jump = 30 * time.Second
		m := newTimeModel(control.NewClock(time.Now), 0, time.Now().Add(-time.Minute))
		m.clusterMap.Header.ClusterVersion = uint32(release.MeasuredTime)
		var lag time.Duration
		runRounds := func(silentRoundCount int) {
			for roundIndex := range silentRoundCount + 20 {
				m.clusterMap.Header.ClockHistory = m.updateTime(m.clusterMap, true)
				trueTime := time.Now().Add(-lag)
				for _, measuredMs := range []int64{m.readMeasuredMs(), m.clusterMap.Header.ClockHistory.MeasuredMs} {
					if lead := time.UnixMilli(measuredMs).Sub(trueTime); lead > time.Second {
						t.Fatalf("the measured time is %v ahead, expected at most 1s", lead)
					}
				}
				for nodeID := range m.clusterMap.Nodes {
					if roundIndex >= silentRoundCount {
						heartbeat := buildExactHeartbeat(trueTime)
						heartbeat.ClusterTimeNs = m.ReadNs() // The nodes follow the cluster time of the leader.
						m.recordHeartbeat(m.clusterMap, nodeID, heartbeat)
					}
				}
				time.Sleep(membershipInterval)
			}
			if delay := time.Since(time.UnixMilli(m.readMeasuredMs())) - lag; delay > time.Second {
				t.Fatalf("the measured time is %v behind, expected at most 1s", delay)
			}
		}
		runRounds(0)
		time.Sleep(jump)
		lag = jump
		runRounds(silentRoundCount)
	})
}

// A record replaces the previous one. Without a measured time, the next leader would continue from the older clock history.
func TestRecordKeepsTheMeasuredTimeAfterAPauseOfTheLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newTimeModel(control.NewClock(time.Now), 0, time.Now().Add(-time.Minute))
		m.clusterMap.Header.ClusterVersion = uint32(release.MeasuredTime)
		m.runFor(t, 10*time.Second, 0, func(_ uint32, now time.Time) *controlpb.HeartbeatRequest {
			return buildExactHeartbeat(now)
		})
		expected, _ := m.buildTimeRecord(m.clusterMap)
		for range 2 {
			time.Sleep(maxMeasuredPause + time.Second)
			if actual, _ := m.buildTimeRecord(m.clusterMap); actual.MeasuredMs != expected.MeasuredMs || actual.MeasuredMs == 0 {
				t.Fatalf("the record has the measured time %d ms, expected %d ms", actual.MeasuredMs, expected.MeasuredMs)
			}
		}
	})
}

// The previous leader lost a minute and dated retentions accordingly, while the nodes were cut off from it.
func TestNewLeaderAdoptsNoMeasuredTimeThatItsPredecessorHasSuperseded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lostTime = time.Minute
		m := newTimeModel(control.NewClock(time.Now), 0, time.Now().Add(-time.Minute))
		header, measured := m.clusterMap.Header, time.Now().Add(-lostTime)
		header.ClusterVersion = uint32(release.MeasuredTime)
		header.ClockHistory.MeasuredMs, header.ClockHistory.MeasuredOffsetMs = measured.UnixMilli(), lostTime.Milliseconds()
		m.startMeasuredClock(measured.UnixNano())
		m.runFor(t, 5*time.Second, 0, func(_ uint32, now time.Time) *controlpb.HeartbeatRequest {
			return buildExactHeartbeat(now)
		})
		if lag := time.Since(time.UnixMilli(m.readMeasuredMs())); (lag - lostTime).Abs() > maxMeasuredOffsetError {
			t.Errorf("the measured time is %v behind, expected %v", lag, lostTime)
		}
	})
}
