package server

import (
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control"
)

// clockHistoryInterval is the longest time between two updates of the clock history.
const clockHistoryInterval = 40 * time.Second

// stepDetector compares the cluster time with the elapsed time, which no wall clock affects. It is not safe for concurrent use.
//
// No node can tell an outage of control from a start with clocks that are ahead. The elapsed time therefore continues
// from its stored value, and the rest of an outage is a step.
type stepDetector struct {
	// clock measures the elapsed time of this term from an arbitrary origin. It follows the sites' boot clocks.
	clock *control.Clock
	// originMs is the elapsed time of the history minus clock, if hasOrigin.
	originMs  int64
	hasOrigin bool
}

func newStepDetector() *stepDetector {
	detector := &stepDetector{clock: control.NewClock(nil)}
	// A boot clock that runs backwards, as in a test, must not take the reading to zero.
	const startNs = 1 << 62
	detector.clock.Adjust(startNs, startNs, 0)
	return detector
}

// compareTime returns the elapsed time, and whether timeNs is a step from the cluster time that history implies.
func (d *stepDetector) compareTime(history *clusterpb.ClockHistory, timeNs int64) (elapsedMs int64, isStep bool) {
	clockMs := time.Duration(d.clock.ReadNs()).Milliseconds()
	if history == nil || !d.hasOrigin {
		elapsedMs = time.Duration(timeNs).Milliseconds() - history.GetOffsetMs()
		if history != nil && (elapsedMs < history.ElapsedMs || elapsedMs > history.ElapsedMs+clusterpb.MaxUnrecordedTime.Milliseconds()) {
			elapsedMs = history.ElapsedMs
		}
		d.originMs, d.hasOrigin = elapsedMs-clockMs, true
	}
	elapsedMs = d.originMs + clockMs
	return elapsedMs, !control.AreClocksClose(timeNs, int64(cluster.Duration(elapsedMs+history.GetOffsetMs())))
}

// planHistory returns the clock history for the cluster time timeNs. Unless an update is due or isHeaderChanging, that is the one of m.
func (d *stepDetector) planHistory(m *cluster.Map, timeNs int64, isHeaderChanging bool) *clusterpb.ClockHistory {
	current := m.Header.ClockHistory
	if timeNs == 0 {
		return current
	}
	elapsedMs, isStep := d.compareTime(current, timeNs)
	if current != nil && !isStep && !isHeaderChanging && cluster.Duration(elapsedMs-current.ElapsedMs).Abs() < clockHistoryInterval {
		return current
	}
	next := &clusterpb.ClockHistory{ElapsedMs: elapsedMs, Steps: current.CloneVT().GetSteps()}
	if isStep {
		next.AddStep(time.Duration(timeNs).Milliseconds())
	}
	return next
}
