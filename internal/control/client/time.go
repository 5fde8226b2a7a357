package client

import (
	"context"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/timing"
)

// Now returns the cluster time, which the wall clocks of no single node or site can move. It keeps
// advancing while control is unreachable. Until IsTimeKnown is true, it returns the local wall
// clock, so a caller that stores the time or expires data uses WaitForTime.
func (c *Client) Now() time.Time { return c.clock.Now() }

// IsTimeKnown reports whether this process has received the cluster time. It never becomes false again.
func (c *Client) IsTimeKnown() bool { return c.clock.IsKnown() }

// IsTimeConfirmed is IsTimeKnown for a time that will be stored. It is false from a possible jump of the monotonic clock until the next heartbeat.
func (c *Client) IsTimeConfirmed() bool { return c.clock.IsKnown() && !c.jumps.isSuspect() }

// WaitForTime returns the cluster time as soon as it is confirmed, or an error if ctx ends first.
func (c *Client) WaitForTime(ctx context.Context) (time.Time, error) {
	for {
		now, err := c.clock.WaitForTime(ctx)
		if err != nil || !c.jumps.isSuspect() {
			return now, err
		}
		if !timing.Sleep(ctx, control.RetryInterval) {
			return time.Time{}, fmt.Errorf("control has not confirmed the cluster time since a pause of this node: %w", ctx.Err())
		}
	}
}

// FindTimeEpoch returns the time epoch of timeMs, which is an earlier result of Now or zero. It returns zero for a time
// so far ahead that a reset must have followed it.
func (c *Client) FindTimeEpoch(timeMs int64) uint64 {
	nowNs, timeEpoch := c.clock.ReadWithEpoch()
	switch {
	case nowNs == 0:
		return c.Map().Header.TimeEpoch
	case time.UnixMilli(timeMs).Sub(time.Unix(0, nowNs)) > control.MaxClockDifference:
		return 0
	default:
		return timeEpoch
	}
}

// ResetTime sets the cluster time to that of the sites' wall clocks, unless the access key requesterKeyID is revoked.
// Each node follows at its next heartbeat.
func (c *Client) ResetTime(ctx context.Context, requesterKeyID string) (*controlpb.ResetTimeResponse, error) {
	request := &controlpb.ResetTimeRequest{ClusterId: c.config.Identity.ClusterID(), RequesterKeyId: requesterKeyID}
	return callLeader(ctx, c, control.ResetTimeMethod, request)
}

// ReadConfirmedTime returns the earlier of this node's cluster time and the control leader's, which a jump of either
// monotonic clock alone does not advance, and the measured time at that instant. It needs release.ObjectLock.
func (c *Client) ReadConfirmedTime(ctx context.Context) (timeMs, measuredMs int64, err error) {
	record, err := callLeader(ctx, c, control.ReadTimeMethod, &controlpb.StatusRequest{ClusterId: c.config.Identity.ClusterID()})
	if err != nil {
		return 0, 0, err
	}
	now, err := c.WaitForTime(ctx)
	timeMs = min(now.UnixMilli(), record.TimeMs)
	return timeMs, record.MeasuredMs - (record.TimeMs - timeMs), err
}

// ReadMaxMeasuredMs returns a value that the measured time has not passed, or zero if no leader has sent that time.
func (c *Client) ReadMaxMeasuredMs() int64 {
	return (time.Duration(c.maxMeasuredClock.ReadNs()) + time.Millisecond - 1).Milliseconds() // Rounded up.
}

// maxSiteTimeAbsenceCount is the number of heartbeats that a new leader can answer before it has the clocks of all sites.
const maxSiteTimeAbsenceCount = 10

// siteTimes holds the clocks of sites that disagree.
type siteTimes struct {
	timesNs    []int64
	receivedAt time.Time
}

// ListSiteTimes returns the clock of each site in ascending order, if the cluster time is unknown because they disagree.
// If that time is known but may have lost an outage, it returns the clock of the site that is furthest ahead of it.
func (c *Client) ListSiteTimes() (times []time.Time) {
	received := c.siteTimes.Load()
	if c.IsTimeKnown() {
		received = c.laterSiteTime.Load()
	}
	if received != nil {
		for _, timeNs := range received.timesNs {
			times = append(times, time.Unix(0, timeNs).Add(time.Since(received.receivedAt)))
		}
	}
	return times
}

// sampleClocks sets the times of a heartbeat.
func (c *Client) sampleClocks(request *controlpb.HeartbeatRequest) {
	request.WallTimeNs, request.BootClockNs = c.clock.ReadWallClock().UnixNano(), new(int64(c.config.BootClock()))
	request.ClusterTimeNs, request.TimeEpoch = c.clock.ReadWithEpoch()
	request.MeasuredTimeNs = c.measured.ReadNs(time.Duration(*request.BootClockNs))
	bootTimeNs := request.WallTimeNs - *request.BootClockNs
	if request.ClusterTimeNs == 0 || control.AreClocksClose(request.WallTimeNs, request.ClusterTimeNs) {
		c.bootTimeNs.Store(bootTimeNs)
	}
	request.WallClockStepNs = bootTimeNs - c.bootTimeNs.Load()
}

// acceptTime applies the times that the leader read after sentAt.
func (c *Client) acceptTime(response *controlpb.MapResponse, sentAt time.Time) {
	if response.MeasuredTimeNs != 0 {
		bootClock := c.config.BootClock()
		c.measured.Accept(response.MeasuredTimeNs, time.Since(sentAt), bootClock)
	}
	switch roundTrip := time.Since(sentAt); {
	case roundTrip > heartbeatTimeout: // This process was paused, so the time is too imprecise for a first adjustment.
	case response.ClusterTimeNs != 0:
		if len(response.SiteTimesNs) > 0 {
			c.laterSiteTime.Store(&siteTimes{timesNs: response.SiteTimesNs, receivedAt: sentAt})
			c.laterSiteTimeAbsenceCount = 0
		} else if c.laterSiteTimeAbsenceCount++; c.laterSiteTimeAbsenceCount > maxSiteTimeAbsenceCount {
			c.laterSiteTime.Store(nil)
		}
		if response.MeasuredTimeNs != 0 {
			c.maxMeasuredClock.SetTime(response.MeasuredTimeNs+int64(roundTrip), 0)
		}
		c.clock.Adjust(response.ClusterTimeNs, response.ClusterTimeNs+int64(roundTrip), response.TimeEpoch)
		c.jumps.recordConfirmation(sentAt)
	case len(response.SiteTimesNs) > 0:
		c.siteTimes.Store(&siteTimes{timesNs: response.SiteTimesNs, receivedAt: sentAt})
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
