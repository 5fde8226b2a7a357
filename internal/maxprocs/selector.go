package maxprocs

import "math"

const (
	// targetUtilization leaves room for bursts. At 0.55 a node near its limit answered later, for 2% less processor time.
	targetUtilization = 0.3
	// At saturatedUtilization or saturatedQueueLength for each processor, the demand is unknown. The queue also shows the
	// processors that wait in system calls, or whose threads the kernel does not run.
	saturatedUtilization = 0.8
	saturatedQueueLength = 4
	// A count is lowered after a window of samples that all needed less, because each change stops the world.
	minWindowLength = 10
	maxWindowLength = 640
)

// sample holds the mean numbers of running threads and of runnable goroutines during one interval.
type sample struct{ runningCount, waitingCount float64 }

// countSelector raises the count at once, and lowers it slowly. Its window doubles whenever a lower count
// turns out to be too low, because a sample cannot show that the next lower count would saturate.
type countSelector struct {
	maxCount, count int
	windowLength    int
	previous        sample
	// Of the current window.
	sampleCount, maxNeededCount int
	followsDecrease             bool
}

func newCountSelector(maxCount int) *countSelector {
	return &countSelector{maxCount: maxCount, count: maxCount, windowLength: minWindowLength}
}

// addSample returns the new count.
func (s *countSelector) addSample(latest sample) int {
	neededCount := min(max(int(math.Ceil(latest.runningCount/targetUtilization)), 1), s.maxCount)
	// One long wait, which the runtime happened to measure, can make the queue of a single sample look long.
	waitingCount := min(latest.waitingCount, s.previous.waitingCount)
	s.previous = latest
	isSaturated := latest.runningCount >= saturatedUtilization*float64(s.count) || waitingCount >= saturatedQueueLength*float64(s.count)
	if isSaturated {
		neededCount = s.maxCount
	}
	s.sampleCount++
	s.maxNeededCount = max(s.maxNeededCount, neededCount)
	switch {
	case neededCount > s.count:
		if isSaturated && s.followsDecrease && s.sampleCount <= minWindowLength {
			s.windowLength = min(2*s.windowLength, maxWindowLength)
		}
	case s.sampleCount < s.windowLength:
		return s.count
	case s.followsDecrease:
		s.windowLength = minWindowLength
	}
	s.followsDecrease = s.maxNeededCount < s.count
	s.count, s.sampleCount, s.maxNeededCount = s.maxNeededCount, 0, 0
	return s.count
}
