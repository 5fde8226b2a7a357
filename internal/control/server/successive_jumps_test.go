package server

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/test/knownissue"
)

// Virtual time is the monotonic clock of each leader, so the clocks of the nodes lag behind it by the sum of the jumps.
// Each leader loses its term right after its jump. A retention ends early if the measured time leads by more than the margin.
func TestShortJumpsOfSuccessiveLeadersStayWithinTheRetentionMargin(t *testing.T) {
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `the measured time is \S+ ahead after the jumps of 3 leaders`})
	synctest.Test(t, func(t *testing.T) {
		const jump, leaderCount = 1500 * time.Millisecond, 3
		var lag time.Duration
		var measuredMs int64
		for leaderIndex := range leaderCount + 1 {
			m := newTimeModel(control.NewClock(time.Now), 0, time.Now().Add(-time.Minute))
			m.clusterMap.Header.ClusterVersion = uint32(release.MeasuredTime)
			m.startMeasuredClock(measuredMs * int64(time.Millisecond))
			for range 40 {
				m.clusterMap.Header.ClockHistory = m.updateTime(m.clusterMap, true)
				trueNs := time.Now().Add(-lag).UnixNano()
				for nodeID := range m.clusterMap.Nodes {
					m.recordHeartbeat(m.clusterMap, nodeID, &controlpb.HeartbeatRequest{WallTimeNs: trueNs, BootClockNs: &trueNs, ClusterTimeNs: trueNs, MeasuredTimeNs: trueNs})
				}
				time.Sleep(membershipInterval)
			}
			if leaderIndex < leaderCount {
				time.Sleep(jump)
				lag += jump
			}
			measuredMs = m.buildTimeRecord().MeasuredMs
		}
		if lead := time.UnixMilli(measuredMs).Sub(time.Now().Add(-lag)); lead > clusterpb.RetentionMargin {
			t.Errorf("the measured time is %v ahead after the jumps of %d leaders, expected at most %v", lead, leaderCount, clusterpb.RetentionMargin)
		}
	})
}
