package flow

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

// newDelayedCPULimiter returns a limiter whose two samples each waited 300 ms, while requestCount requests were in progress.
func newDelayedCPULimiter(t *testing.T, requestCount int) *CPULimiter {
	policy := (*Policy)(nil).OrDefault()
	limiter := policy.NewCPULimiter(policy.WriteCPU)
	startRequests(t, limiter, requestCount)
	for range 2 {
		time.Sleep(2 * time.Second)
		limiter.sampleDelay(time.Now().Add(-300 * time.Millisecond))
	}
	return limiter
}

const partSize = 5 << 20

func startRequests(t *testing.T, limiter *CPULimiter, requestCount int) {
	t.Helper()
	for index := range requestCount {
		if err := limiter.StartRequest(time.Now(), 0, partSize); err != nil {
			t.Fatalf("request %d of %d: %v, expected its admission", index, requestCount, err)
		}
	}
}

func TestDescheduledIdleGatewayAdmitsBurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startRequests(t, newDelayedCPULimiter(t, 1), 4*minOverloadRequestCount)
	})
}

func TestOverloadedGatewayRefusesUntilItsRequestsFinish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newDelayedCPULimiter(t, minOverloadRequestCount)
		err := errors.Join(limiter.StartRequest(time.Now(), 0, partSize), limiter.StartRequest(time.Now(), 0, partSize))
		if !errors.Is(err, ErrGatewayOverloaded) {
			t.Fatalf("error %v, expected %v", err, ErrGatewayOverloaded)
		}
		for range minOverloadRequestCount {
			limiter.FinishRequest(partSize)
		}
		startRequests(t, limiter, minOverloadRequestCount/2)
	})
}
