package flow

import (
	"runtime"
	"sync/atomic"
	"time"
)

const (
	cpuSamplesPerInterval = 5
	// bytesPerCPUCost of a request body take about as much processor time as a request without a body.
	bytesPerCPUCost = 64 << 10
)

func computeCPUCost(bodySize int64) int { return 1 + ComputeTransferCost(bodySize)/bytesPerCPUCost }

// CPULimiter is the Limiter of the process's processors. The queue delay is the
// time that a runnable goroutine waits. Requests trigger its measurement, so an idle process has no timer.
type CPULimiter struct {
	limiter        *Limiter
	startTime      time.Time
	nextSampleTime atomic.Int64 // In nanoseconds from startTime.
}

// NewCPULimiter returns the CPULimiter of one class of requests.
func (p *Policy) NewCPULimiter(resource Resource) *CPULimiter {
	return &CPULimiter{limiter: p.NewLimiter(resource), startTime: time.Now()}
}

// StartRequest returns a Refusal, or nil if the caller may serve a request and then call FinishRequest.
func (c *CPULimiter) StartRequest(now time.Time, client Client, bodySize int64) error {
	elapsed := now.Sub(c.startTime)
	if int64(elapsed) >= c.nextSampleTime.Load() {
		// A race only adds a sample.
		c.nextSampleTime.Store(int64(elapsed + c.limiter.config.Interval/cpuSamplesPerInterval))
		go c.sampleDelay(time.Now())
	}
	return c.limiter.Admit(now, client, computeCPUCost(bodySize))
}

// FinishRequest ends an admitted request.
func (c *CPULimiter) FinishRequest(bodySize int64) {
	c.limiter.RecordCompletion(computeCPUCost(bodySize))
}

func (c *CPULimiter) sampleDelay(startTime time.Time) {
	// A new goroutine runs next. One that yields waits in the global run queue, as those woken by sockets do.
	runtime.Gosched()
	now := time.Now()
	c.limiter.RecordDelay(now, now.Sub(startTime))
}
