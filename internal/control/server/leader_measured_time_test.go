package server

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/release"
)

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
				for _, measuredMs := range []int64{m.buildTimeRecord().MeasuredMs, m.clusterMap.Header.ClockHistory.MeasuredMs} {
					if lead := time.UnixMilli(measuredMs).Sub(trueTime); lead > time.Second {
						t.Fatalf("the measured time is %v ahead, expected at most 1s", lead)
					}
				}
				for nodeID := range m.clusterMap.Nodes {
					if roundIndex >= silentRoundCount {
						m.recordHeartbeat(m.clusterMap, nodeID, &controlpb.HeartbeatRequest{WallTimeNs: trueTime.UnixNano(), BootClockNs: new(trueTime.UnixNano())})
					}
				}
				time.Sleep(membershipInterval)
			}
			if delay := time.Since(time.UnixMilli(m.buildTimeRecord().MeasuredMs)) - lag; delay > time.Second {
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
			return &controlpb.HeartbeatRequest{WallTimeNs: now.UnixNano(), BootClockNs: new(now.UnixNano())}
		})
		expectedMs := m.buildTimeRecord().MeasuredMs
		for range 2 {
			time.Sleep(maxMeasuredPause + time.Second)
			if actualMs := m.buildTimeRecord().MeasuredMs; actualMs != expectedMs {
				t.Fatalf("the record has the measured time %d ms, expected %d ms", actualMs, expectedMs)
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
			nowNs := now.UnixNano()
			return &controlpb.HeartbeatRequest{WallTimeNs: nowNs, BootClockNs: &nowNs, ClusterTimeNs: nowNs, MeasuredTimeNs: nowNs}
		})
		if lag := time.Since(time.UnixMilli(m.buildTimeRecord().MeasuredMs)); (lag - lostTime).Abs() > maxMeasuredOffsetError {
			t.Errorf("the measured time is %v behind, expected %v", lag, lostTime)
		}
	})
}
