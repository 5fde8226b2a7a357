package repair

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

// maxLatencyAge is how long a slow read keeps rebuilds from its drive.
const maxLatencyAge = timeSlice

// sourceLatencies holds, by drive ID, the duration of the last read for this node's rebuilds. A window waits for
// its slowest source, and drives differ in their load, so a rebuild omits the slowest of those that it can spare.
type sourceLatencies struct {
	mutex   sync.Mutex
	samples map[uint64]latencySample
}

type latencySample struct {
	latency time.Duration
	time    time.Time
}

func (l *sourceLatencies) recordLatency(driveID uint64, latency time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.samples == nil {
		l.samples = map[uint64]latencySample{}
	}
	l.samples[driveID] = latencySample{latency, time.Now()}
}

// sortSlots orders slots by the latencies of their drives. Those without a recent one are first, in their present order.
func (l *sourceLatencies) sortSlots(slots []int, driveIDs []uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	latencies := make([]time.Duration, len(driveIDs))
	for _, slot := range slots {
		if sample := l.samples[driveIDs[slot]]; time.Since(sample.time) < maxLatencyAge {
			latencies[slot] = sample.latency
		}
	}
	slices.SortStableFunc(slots, func(a, b int) int { return cmp.Compare(latencies[a], latencies[b]) })
}
