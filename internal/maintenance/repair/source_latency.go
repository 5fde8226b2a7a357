package repair

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/erasure"
)

const (
	// A read keeps rebuilds from its drive for maxLatencyAge, or for latencyAgeFactor times its duration if that
	// is longer. The reads that find a drive still slow thus take a small share of the time.
	maxLatencyAge    = timeSlice
	latencyAgeFactor = 10
	// stalledLatency is the duration of a read from which a rebuild avoids its drive even at the cost of more transfers.
	stalledLatency = 3 * timeSlice
)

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

// getLatency returns zero for a drive without a recent read.
func (l *sourceLatencies) getLatency(driveID uint64) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if sample := l.samples[driveID]; time.Since(sample.time) < max(maxLatencyAge, latencyAgeFactor*sample.latency) {
		return sample.latency
	}
	return 0
}

func (l *sourceLatencies) findStalledSlots(driveIDs []uint64) (stalled erasure.SlotSet) {
	for slot, driveID := range driveIDs {
		if l.getLatency(driveID) >= stalledLatency {
			stalled = stalled.With(slot)
		}
	}
	return stalled
}

// sortSlots orders slots by the latencies of their drives. Those without a recent one are first, in their present order.
func (l *sourceLatencies) sortSlots(slots []int, driveIDs []uint64) {
	latencies := make([]time.Duration, len(driveIDs))
	for _, slot := range slots {
		latencies[slot] = l.getLatency(driveIDs[slot])
	}
	slices.SortStableFunc(slots, func(a, b int) int { return cmp.Compare(latencies[a], latencies[b]) })
}
