package control

import (
	"sync/atomic"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

// MeasuredTimeCarrier carries the measured time on the boot clock of a node, from one leader to the next.
// The zero value has no time. Only one goroutine may call Accept.
type MeasuredTimeCarrier struct {
	// originNs is the measured time minus the boot clock, or zero.
	originNs atomic.Int64
}

// ReadNs returns the measured time at bootClock, or zero if no leader has sent it.
func (c *MeasuredTimeCarrier) ReadNs(bootClock time.Duration) int64 {
	if originNs := c.originNs.Load(); originNs != 0 {
		return originNs + int64(bootClock)
	}
	return 0
}

// Accept applies leaderNs, which the leader read at most roundTrip before bootClock.
//
// The node follows a leader that is behind it. It ignores a lead of up to clusterpb.MaxMeasuredLead, which may be a
// jump of the leader's monotonic clock: the next leader would inherit that from the nodes, and the jumps would add up.
func (c *MeasuredTimeCarrier) Accept(leaderNs int64, roundTrip, bootClock time.Duration) {
	carriedNs := c.ReadNs(bootClock)
	if lead := time.Duration(leaderNs - carriedNs); carriedNs == 0 || lead < -roundTrip || lead > clusterpb.MaxMeasuredLead {
		c.originNs.Store(leaderNs - int64(bootClock))
	}
}
