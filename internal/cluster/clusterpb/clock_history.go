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

// IsContinuedBy reports whether now can be the reading of a clock that has followed every step of h. It must not precede
// the last update, and must be too early for a clock that has missed a step back.
func (h *ClockHistory) IsContinuedBy(now time.Time) bool {
	hasReached := func(offsetMs int64) bool { return now.Add(time.Minute).UnixMilli() >= h.ElapsedMs+offsetMs }
	previousOffsetMs := int64(0)
	for _, step := range h.Steps {
		if previousOffsetMs > h.GetOffsetMs()+time.Minute.Milliseconds() && hasReached(previousOffsetMs) {
			return false
		}
		previousOffsetMs = step.OffsetMs
	}
	return hasReached(h.GetOffsetMs())
}

// RevertSteps returns what now would be without the steps since the history had offsetMs. A nil history has no steps.
func (h *ClockHistory) RevertSteps(now time.Time, offsetMs int64) time.Time {
	if h == nil {
		return now
	}
	return time.UnixMilli(h.computeElapsedMs(now) + offsetMs)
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

// HasExpiredBeforeStep reports whether the cluster time may have passed the expiry of a signature, and stepped back since.
//
// The step can be the correction of clocks that were far ahead, and a signature that is dated after it can then be new.
// Such a signature is therefore spared, unless the time has stepped back by at most maxSmallStep.
func (h *ClockHistory) HasExpiredBeforeStep(signedAt, expiry, now time.Time, maxSmallStep time.Duration) bool {
	if h == nil {
		return false
	}
	steps, lowestMs := h.Steps, now.UnixMilli()
	if offsetMs := lowestMs - h.ElapsedMs; offsetMs < h.GetOffsetMs()-MaxUnrecordedTime.Milliseconds() {
		// A node receives the time before the map that has its step.
		steps = append(slices.Clip(steps), &ClockStep{ElapsedMs: h.ElapsedMs, OffsetMs: offsetMs})
	}
	for i, step := range slices.Backward(steps) {
		beforeMs, afterMs := step.ElapsedMs, step.ElapsedMs+step.OffsetMs
		if i > 0 {
			beforeMs += steps[i-1].OffsetMs
		}
		lowestMs = min(lowestMs, afterMs)
		mayHaveExpired := !step.IsGradual && afterMs < beforeMs && expiry.UnixMilli() < beforeMs+MaxUnrecordedTime.Milliseconds()
		if mayHaveExpired && (signedAt.UnixMilli() < lowestMs || beforeMs-lowestMs <= maxSmallStep.Milliseconds()) {
			return true
		}
	}
	return false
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
		h.Steps[closest].IsGradual = h.Steps[closest].IsGradual && h.Steps[closest+1].IsGradual
		h.Steps = slices.Delete(h.Steps, closest+1, closest+2)
	}
	h.Steps = append(h.Steps, &ClockStep{ElapsedMs: h.ElapsedMs, OffsetMs: timeMs - h.ElapsedMs})
}
