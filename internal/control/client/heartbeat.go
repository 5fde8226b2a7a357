package client

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/control/schedule"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/timing"
)

const (
	// heartbeatsPerTimeout is the number of heartbeats that a node sends within the down timeout.
	heartbeatsPerTimeout = 5
	heartbeatTimeout     = 1500 * time.Millisecond
	// startupIntervalPerNode sets the heartbeat interval of a cluster that has no groups or no time yet.
	startupIntervalPerNode = 4 * time.Millisecond
)

var errNoHeartbeat = errors.New("no heartbeat has reached the control leader yet")

// HeartbeatError returns the cause of the failure of the last heartbeat, or nil.
func (c *Client) HeartbeatError() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.heartbeatError
}

// Refusal returns the error with which the leader has withdrawn the node's authority, refused its binary or reported
// itself as outdated, until it accepts a heartbeat again. The node serves no client meanwhile.
func (c *Client) Refusal() error {
	if refusal := c.refusal.Load(); refusal != nil {
		return *refusal
	}
	return nil
}

func (c *Client) runHeartbeats() {
	for failureCount := 0; ; {
		err := c.sendHeartbeat()
		if c.lifetime.Err() != nil {
			return
		}
		c.recordHeartbeatResult(err)
		interval, wake := c.computeHeartbeatInterval(), c.heartbeatWake
		if err == nil {
			failureCount = 0
		} else {
			failureCount++
			interval = min(interval, time.Duration(failureCount)*control.RetryInterval)
		}
		// The jitter spreads the heartbeats of nodes that reconnected at the same time.
		if !timing.WaitForWakeup(c.lifetime, interval-rand.N(interval/4+1), wake) {
			return
		}
	}
}

func (c *Client) computeHeartbeatInterval() time.Duration {
	m := c.Map()
	interval := min(control.MaxHeartbeatInterval, cluster.Duration(m.Settings().NodeDownTimeoutMs)/heartbeatsPerTimeout)
	if !c.IsTimeKnown() || len(m.Groups) == 0 || !m.Header.IndexBootstrapped && m.Header.Epoch == 1 {
		return min(interval, time.Duration(max(len(c.seeds), 10))*startupIntervalPerNode)
	}
	return interval
}

func (c *Client) recordHeartbeatResult(err error) {
	c.mutex.Lock()
	previous := c.heartbeatError
	c.heartbeatError = err
	c.mutex.Unlock()
	if err == nil || errors.Is(err, control.ErrWithdrawn) || errors.Is(err, control.ErrUnsupportedVersion) || errors.Is(err, control.ErrOutdated) {
		c.refusal.Store(&err)
	}
	isRefusal := func(err error) bool { return isPermanentError(err) || errors.Is(err, control.ErrWithdrawn) }
	switch {
	case isRefusal(err) && !isRefusal(previous):
		c.logger.Error("the control leader refuses this node", "error", err)
	case err != nil && previous == nil:
		c.logger.Warn("lost contact with the control leader", "error", err)
	case err == nil && previous != nil:
		c.logger.Info("connected to the control leader", "map_version", c.Map().Version)
	}
}

func (c *Client) sendHeartbeat() error {
	m := c.Map()
	request := &controlpb.HeartbeatRequest{
		ClusterId: c.config.Identity.ClusterID(), MapVersion: m.Version, WriterId: c.config.WriterID, MinimumEpoch: m.Header.Epoch,
	}
	request.NeedsMapSource = c.needsMapSource.Load()
	request.IndexMountPoint = c.config.Identity.IndexMountPoint()
	if c.config.Node.Roles.GetStorage() {
		request.Partitioned = c.partitions.detectPartition(m, c.transport.IsReachable, time.Now())
	}
	if m.Version == 0 {
		request.FencedGeneration = c.config.Identity.GetFencedGeneration()
	}
	// After a failure the cached map proves no registration: a recovery of control may have lost it.
	if known := m.Nodes[c.config.Node.Id]; c.HeartbeatError() != nil || !schedule.MergeConfiguration(known, c.config.Node).EqualVT(known) {
		request.Node = c.config.Node
		request.SiteNames = c.config.SiteNames
	}
	if reporter := c.report.Load(); reporter != nil {
		report := (*reporter)()
		request.Drives = report.Drives
		request.Keys = report.Keys
		request.IndexSpace = report.IndexSpace
		request.IndexStore = report.IndexStore
		request.S3Certificate = report.S3Certificate
		request.JobFailures = report.JobFailures
		request.SlowSites = report.SlowSites
		if c.Map().Supports(release.SlowNodeReports) {
			request.SlowNodeIds = report.SlowNodeIDs
		}
		request.RecoveryLagMs = report.RecoveryLagMs
		request.PartialProgress = report.PartialProgress
		request.HasRecoveryFence = report.HasRecoveryFence
		request.HasWrittenSpare = report.HasWrittenSpare
		request.ErasureReports = report.ErasureReports
		request.Contradiction = report.Contradiction
		request.IndexFailure, request.ControlFailure = formatFailure(report.IndexFailure), formatFailure(report.ControlFailure)
		if report.MinimumEpoch != 0 {
			request.MinimumEpoch = min(request.MinimumEpoch, report.MinimumEpoch)
		}
	}
	// The search for a leader precedes the reading of the clocks, which it would make stale.
	if _, err := c.getLeader(c.lifetime); err != nil {
		return err
	}
	sentAt := time.Now()
	c.sampleClocks(request)
	response, err := attemptCall(c.lifetime, c, control.HeartbeatMethod, request, heartbeatTimeout)
	if err != nil {
		return err
	}
	c.acceptTime(response, sentAt)
	c.isRollbackExcluded.CompareAndSwap(false, response.RollbackExcluded)
	c.isRepairIdle.Store(response.RepairIdle)
	err = c.acceptResponse(response)
	if err == nil && c.Map().Version >= response.Version {
		c.recordControlCheck(sentAt)
	}
	return err
}

// IsRepairIdle implements cluster.ExtentTable.
func (c *Client) IsRepairIdle() bool { return c.isRepairIdle.Load() }

// IsRollbackExcluded reports whether any leader has told this process that control was not restored from copies.
func (c *Client) IsRollbackExcluded() bool { return c.isRollbackExcluded.Load() }

func formatFailure(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}
