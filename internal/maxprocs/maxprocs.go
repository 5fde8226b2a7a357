// Package maxprocs keeps GOMAXPROCS close to the number of processors that the process needs.
//
// Whenever a goroutine becomes runnable and a processor is idle, the runtime wakes a thread for it. That
// costs more than most of a node's tasks, and the goroutine that made it runnable is usually about to wait. A process
// without idle processors instead runs its goroutines one after another on the thread that is awake.
// journal/adaptive-gomaxprocs.md has the measurements.
package maxprocs

import (
	"context"
	"runtime"
	"runtime/metrics"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	sampleInterval = 100 * time.Millisecond
	// latencySamplingPeriod is gTrackingPeriod of the runtime, which measures one of so many waits for a processor.
	latencySamplingPeriod = 8
)

// Adjust changes GOMAXPROCS between 1 and its initial value until ctx ends, and then restores that value.
func Adjust(ctx context.Context) {
	maxCount := runtime.GOMAXPROCS(0)
	if maxCount == 1 {
		return
	}
	defer runtime.GOMAXPROCS(maxCount)
	selector := newCountSelector(maxCount)
	ticker := time.NewTicker(sampleInterval)
	defer ticker.Stop()
	latencies := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	previous := readTotals(latencies)
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		current := readTotals(latencies)
		seconds := max(current.time.Sub(previous.time), sampleInterval).Seconds()
		runtime.GOMAXPROCS(selector.addSample(sample{
			runningCount: (current.runningSeconds - previous.runningSeconds) / seconds,
			waitingCount: (current.waitingSeconds - previous.waitingSeconds) / seconds,
		}))
		previous = current
	}
}

// totals holds the processor time of the process, and the time for which its goroutines waited for a processor.
type totals struct {
	time                           time.Time
	runningSeconds, waitingSeconds float64
}

func readTotals(latencies []metrics.Sample) totals {
	var usage unix.Timespec
	// A raw call does not wake the runtime's monitor thread. Every kernel has this clock.
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_PROCESS_CPUTIME_ID, uintptr(unsafe.Pointer(&usage)), 0)
	result := totals{time: time.Now(), runningSeconds: time.Duration(usage.Nano()).Seconds()}
	metrics.Read(latencies)
	histogram := latencies[0].Value.Float64Histogram()
	for index, count := range histogram.Counts {
		result.waitingSeconds += latencySamplingPeriod * float64(count) * max(histogram.Buckets[index], 0)
	}
	return result
}
