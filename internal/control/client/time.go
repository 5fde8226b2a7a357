package client

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tristore/tristore/internal/control"
)

// Now returns the cluster time, which the wall clocks of no single node or site can move. It keeps
// advancing while control is unreachable. Until IsTimeKnown is true, it returns the local wall
// clock, so a caller that stores the time or expires data uses WaitForTime.
func (c *Client) Now() time.Time { return c.clock.Now() }

// IsTimeKnown reports whether this process has received the cluster time. It never becomes false again.
func (c *Client) IsTimeKnown() bool { return c.clock.IsKnown() }

// WaitForTime returns the cluster time as soon as it is known, or an error if ctx ends first.
func (c *Client) WaitForTime(ctx context.Context) (time.Time, error) { return c.clock.WaitForTime(ctx) }

// sampleWallClock returns the fields wall_time_ns and wall_clock_step_ns of a heartbeat.
func (c *Client) sampleWallClock() (wallTimeNs, stepNs int64) {
	wallTimeNs = c.clock.ReadWallClock().UnixNano()
	bootTimeNs := wallTimeNs - int64(c.config.BootClock())
	if !c.IsTimeKnown() || control.AreClocksClose(wallTimeNs, c.clock.ReadNs()) {
		c.bootTimeNs.Store(bootTimeNs)
	}
	return wallTimeNs, bootTimeNs - c.bootTimeNs.Load()
}

// acceptTime applies the cluster time that the leader read after sentAt, unless it is zero.
func (c *Client) acceptTime(clusterTimeNs int64, sentAt time.Time) {
	// A longer round trip means that this process was paused, and is too imprecise for a first adjustment.
	if roundTrip := time.Since(sentAt); clusterTimeNs != 0 && roundTrip <= heartbeatTimeout {
		c.clock.Adjust(clusterTimeNs, clusterTimeNs+int64(roundTrip))
	}
}

func (c *Client) registerTimeMetrics() {
	factory := promauto.With(c.config.Registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tristore_clock_offset_seconds", Help: "The node's wall clock minus the cluster time.",
	}, func() float64 { return c.clock.ReadWallClock().Sub(c.Now()).Seconds() })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tristore_cluster_time_known", Help: "1 if the node has received the cluster time since it started.",
	}, func() float64 {
		if c.IsTimeKnown() {
			return 1
		}
		return 0
	})
}
