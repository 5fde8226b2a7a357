package client

import (
	"sync/atomic"
	"time"

	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/timing"
)

const jumpDetectionInterval = 10 * time.Second

// jumpDetector finds an interval of the monotonic clock in which the process did not run. That is a pause or a jump of the
// clock, and no node can tell which. After a jump, its writes would put the time floors of their ranges ahead until a reset.
type jumpDetector struct {
	// activeAt is nil before the first confirmation. Only a confirmation advances it past such an interval.
	activeAt atomic.Pointer[time.Time]
}

func (d *jumpDetector) isSuspect() bool {
	activeAt := d.activeAt.Load()
	return activeAt != nil && time.Since(*activeAt) > control.MaxClockDifference
}

// recordConfirmation follows the adoption of a cluster time that control has read after sentAt.
func (d *jumpDetector) recordConfirmation(sentAt time.Time) { d.activeAt.Store(&sentAt) }

func (d *jumpDetector) recordActivity() {
	if now := time.Now(); d.activeAt.Load() != nil && !d.isSuspect() {
		d.activeAt.Store(&now)
	}
}

func (c *Client) runJumpDetection() {
	for timing.Sleep(c.lifetime, jumpDetectionInterval) {
		c.jumps.recordActivity()
	}
}
