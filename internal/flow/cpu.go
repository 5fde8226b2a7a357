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
	// With fewer than minOverloadRequestCount requests in progress, other processes or the host cause the
	// delay of a runnable goroutine, and refusals cannot shorten it.
	minOverloadRequestCount = 16
)

func computeCPUCost(bodySize int64) int { return 1 + ComputeTransferCost(bodySize)/bytesPerCPUCost }

// CPULimiter is the Limiter of the process's processors. The queue delay is the
// time that a runnable goroutine waits. Requests trigger its measurement, so an idle process has no timer.
type CPULimiter struct {
	limiter        *Limiter
	startTime      time.Time
	nextSampleTime atomic.Int64 // In nanoseconds from startTime.
	requestCount   atomic.Int64 // Of those in progress.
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
	if c.canBeOverloaded() {
		if err := c.limiter.Admit(now, client, computeCPUCost(bodySize)); err != nil {
			return err
		}
	}
	c.requestCount.Add(1)
	return nil
}

// FinishRequest ends an admitted request.
func (c *CPULimiter) FinishRequest(bodySize int64) {
	c.requestCount.Add(-1)
	c.limiter.RecordCompletion(computeCPUCost(bodySize))
}

func (c *CPULimiter) canBeOverloaded() bool { return c.requestCount.Load() >= minOverloadRequestCount }

func (c *CPULimiter) sampleDelay(startTime time.Time) {
	// A new goroutine runs next. One that yields waits in the global run queue, as those woken by sockets do.
	runtime.Gosched()
	now := time.Now()
	var delay time.Duration
	if c.canBeOverloaded() {
		delay = now.Sub(startTime)
	}
	c.limiter.RecordDelay(now, delay)
}
