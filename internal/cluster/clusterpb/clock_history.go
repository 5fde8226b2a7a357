package clusterpb

import (
	"slices"
	"time"
)

const (
	// MaxUnrecordedTime is how far the elapsed time is trusted beyond ClockHistory.ElapsedMs.
	MaxUnrecordedTime = 2 * time.Minute
	maxClockStepCount = 32
)

// GetOffsetMs returns the cluster time minus the elapsed time, since the last step.
func (h *ClockHistory) GetOffsetMs() int64 {
	if len(h.GetSteps()) == 0 {
		return 0
	}
	return h.Steps[len(h.Steps)-1].OffsetMs
}

// DiscountSteps returns the time with which to compare a stored time plus period, in place of now. Whatever has reached
// its deadline by then was stored at least period ago, however the cluster time has stepped. A nil history has no steps.
func (h *ClockHistory) DiscountSteps(now time.Time, period time.Duration) time.Time {
	if h == nil {
		return now
	}
	// The cutoff is the lowest cluster time since startMs. A step that h lacks can make now too high.
	startMs := min(now.UnixMilli()-h.GetOffsetMs(), h.ElapsedMs+MaxUnrecordedTime.Milliseconds()) - period.Milliseconds()
	cutoffMs, startOffsetMs := now.UnixMilli()-period.Milliseconds(), int64(0)
	for _, step := range h.Steps {
		if step.ElapsedMs <= startMs {
			startOffsetMs = step.OffsetMs
		} else {
			// Later times can be slightly lower without another step.
			cutoffMs = min(cutoffMs, step.ElapsedMs+step.OffsetMs-MaxUnrecordedTime.Milliseconds())
		}
	}
	return time.UnixMilli(min(cutoffMs, startMs+startOffsetMs) + period.Milliseconds())
}

// HasSameSteps reports whether h and other differ only in the elapsed time.
func (h *ClockHistory) HasSameSteps(other *ClockHistory) bool {
	return slices.EqualFunc(h.GetSteps(), other.GetSteps(), (*ClockStep).EqualVT)
}

// AddStep records that the cluster time is timeMs at h.ElapsedMs. Beyond maxClockStepCount, it merges the two consecutive
// earlier steps whose offsets are closest. The lower offset remains, which can only delay a deadline.
func (h *ClockHistory) AddStep(timeMs int64) {
	if len(h.Steps) >= maxClockStepCount {
		measureDistance := func(i int) time.Duration { return time.Duration(h.Steps[i].OffsetMs - h.Steps[i+1].OffsetMs).Abs() }
		closest := 0
		for i := range len(h.Steps) - 1 {
			if measureDistance(i) < measureDistance(closest) {
				closest = i
			}
		}
		h.Steps[closest].OffsetMs = min(h.Steps[closest].OffsetMs, h.Steps[closest+1].OffsetMs)
		h.Steps = slices.Delete(h.Steps, closest+1, closest+2)
	}
	h.Steps = append(h.Steps, &ClockStep{ElapsedMs: h.ElapsedMs, OffsetMs: timeMs - h.ElapsedMs})
}
