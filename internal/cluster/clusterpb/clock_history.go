package clusterpb

import (
	"slices"
	"time"
)

const (
	// MaxUnrecordedTime is how far the elapsed time is trusted beyond ClockHistory.ElapsedMs.
	MaxUnrecordedTime = 2 * time.Minute
	// RetentionMargin is added to the period of every retention. It covers a jump of the control leader's monotonic clock
	// that is too short to detect, and the age of the history in a gateway that has no measured time of its own yet.
	RetentionMargin = 2 * time.Second
	// MaxMeasuredLead is how far such jumps can put a leader's measured time ahead of the one that the nodes carry.
	MaxMeasuredLead   = 2 * RetentionMargin
	maxClockStepCount = 32
)

// GetOffsetMs returns the cluster time minus the elapsed time, since the last step.
func (h *ClockHistory) GetOffsetMs() int64 {
	if len(h.GetSteps()) == 0 {
		return 0
	}
	return h.Steps[len(h.Steps)-1].OffsetMs
}

// GetReachedMeasuredMs returns a measured time that has passed even if the leader that wrote h was ahead, or zero.
func (h *ClockHistory) GetReachedMeasuredMs() int64 {
	return max(h.GetMeasuredMs()-MaxMeasuredLead.Milliseconds(), 0)
}

// DiscountSteps returns the time with which to compare a stored time plus period, in place of now. Whatever has reached
// its deadline by then was stored at least period ago, however the cluster time has stepped. A nil history has no steps.
func (h *ClockHistory) DiscountSteps(now time.Time, period time.Duration) time.Time {
	if h == nil {
		return now
	}
	// The cutoff is the lowest cluster time since startMs.
	startMs := h.computeElapsedMs(now) - period.Milliseconds()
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

// HasElapsed reports whether period has passed between the cluster times start and now, however the cluster time has stepped.
// Every age that permits a deletion comes from it.
func (h *ClockHistory) HasElapsed(start, now time.Time, period time.Duration) bool {
	return h.DiscountSteps(now, period).Sub(start) >= period
}

// RevertSteps returns what now would be without the steps since the history had offsetMs. A nil history has no steps.
func (h *ClockHistory) RevertSteps(now time.Time, offsetMs int64) time.Time {
	if h == nil {
		return now
	}
	return time.UnixMilli(h.computeElapsedMs(now) + offsetMs)
}

// BoundOffsetMs returns the value to subtract from a retention's date to get its end in measured time: at most timeMs minus
// the measured time, less RetentionMargin. timeMs is a recent cluster time. The measured time has not passed maxMeasuredMs,
// which was read after timeMs, or is zero if unknown.
func (h *ClockHistory) BoundOffsetMs(timeMs, maxMeasuredMs int64) int64 {
	// If h has a step forward that timeMs precedes, the step is lagMs plus the unknown age of h.
	// The second term covers that age, unless it exceeds half of the step.
	lagMs := max(h.GetMeasuredMs()+h.GetMeasuredOffsetMs()-timeMs, 0)
	offsetMs := h.GetMeasuredOffsetMs() - lagMs - min(lagMs, MaxUnrecordedTime.Milliseconds())
	if maxMeasuredMs != 0 {
		offsetMs = min(offsetMs, timeMs-maxMeasuredMs)
	}
	return offsetMs - RetentionMargin.Milliseconds()
}

// computeElapsedMs returns the elapsed time at now. A step that h lacks can make now too high.
func (h *ClockHistory) computeElapsedMs(now time.Time) int64 {
	return min(now.UnixMilli()-h.GetOffsetMs(), h.ElapsedMs+MaxUnrecordedTime.Milliseconds())
}

// FindStepBelow returns the lowest time before since to which the cluster time has stepped back in the last now - since
// of elapsed time. found is false if there is no such step.
func (h *ClockHistory) FindStepBelow(since, now time.Time) (lowest time.Time, found bool) {
	lowestMs, previousOffsetMs := since.UnixMilli(), int64(0)
	for _, step := range h.GetSteps() {
		if step.OffsetMs < previousOffsetMs && step.ElapsedMs >= h.computeElapsedMs(now)-now.Sub(since).Milliseconds() {
			lowestMs = min(lowestMs, step.ElapsedMs+step.OffsetMs)
		}
		previousOffsetMs = step.OffsetMs
	}
	return time.UnixMilli(lowestMs), lowestMs < since.UnixMilli()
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
