package goruntime

import (
	"context"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tristore/tristore/internal/timing"
)

// journal/processor-count.md has the measurements behind these values.
const (
	samplePeriod = 100 * time.Millisecond
	sampleWeight = 0.5
	// The count rises by half above maxUtilization, and falls by one if that leaves it below minUtilization.
	minUtilization, maxUtilization = 0.6, 0.8
	// minProcessorCount lets requests proceed while one goroutine hashes or encodes megabytes.
	minProcessorCount = 2
)

// ScaleProcessors makes GOMAXPROCS follow the process's CPU usage, up to its initial value, until ctx
// ends. While a processor is idle, the runtime wakes a thread for almost every goroutine that becomes
// runnable. GOMAXPROCS in the environment takes precedence.
func ScaleProcessors(ctx context.Context) {
	policy := processorPolicy{limit: runtime.GOMAXPROCS(0)}
	if os.Getenv("GOMAXPROCS") != "" || policy.limit <= minProcessorCount {
		return
	}
	previousTime, previousCPUTime := time.Now(), readCPUTime()
	for timing.Sleep(ctx, samplePeriod) {
		now, cpuTime := time.Now(), readCPUTime()
		// An unchanged value does not stop the world.
		runtime.GOMAXPROCS(policy.chooseCount(float64(cpuTime-previousCPUTime) / float64(now.Sub(previousTime))))
		previousTime, previousCPUTime = now, cpuTime
	}
}

func readCPUTime() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// processorPolicy chooses the processor count from the recent CPU usage.
type processorPolicy struct {
	limit            int
	count            int
	averageBusyCores float64
}

// chooseCount records the busy cores of the last period, and returns the count for the next one.
func (p *processorPolicy) chooseCount(busyCores float64) int {
	p.averageBusyCores += (busyCores - p.averageBusyCores) * sampleWeight
	switch {
	case p.averageBusyCores > maxUtilization*float64(p.count):
		p.count += (p.count + 1) / 2
	case p.averageBusyCores < minUtilization*float64(p.count-1):
		p.count--
	}
	p.count = min(max(p.count, minProcessorCount), p.limit)
	return p.count
}
