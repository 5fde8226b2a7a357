package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/control/controlpb"
)

func TestTimeAfterAJumpOfTheMonotonicClockWaitsForControl(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Client{clock: control.NewClock(time.Now)}
		requireConfirmed := func(expected bool) {
			t.Helper()
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if _, err := c.WaitForTime(ctx); (err == nil) != expected || c.IsTimeConfirmed() != expected || !c.IsTimeKnown() {
				t.Fatalf("WaitForTime returned the error %v, expected a known time with confirmation: %t", err, expected)
			}
		}
		runWithoutControl := func() {
			for range 100 {
				time.Sleep(jumpDetectionInterval)
				c.jumps.recordActivity()
			}
		}
		c.acceptTime(&controlpb.MapResponse{ClusterTimeNs: time.Now().UnixNano()}, time.Now())
		runWithoutControl()
		requireConfirmed(true)
		time.Sleep(time.Hour) // The process does not run meanwhile.
		requireConfirmed(false)
		runWithoutControl()
		requireConfirmed(false)
		trueTime := time.Now().Add(-time.Hour)
		c.acceptTime(&controlpb.MapResponse{ClusterTimeNs: trueTime.UnixNano()}, time.Now())
		requireConfirmed(true)
		if !c.Now().Equal(trueTime) {
			t.Errorf("the time is %v, expected %v", c.Now(), trueTime)
		}
	})
}
