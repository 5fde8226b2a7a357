package replication

import (
	"time"

	"github.com/tristore/tristore/internal/replication/liveness"
)

// syncSampleTicks is how long a finished sync represents the disk.
const syncSampleTicks = 3

// slownessState belongs to the event loop.
type slownessState struct {
	slowness         liveness.SlownessDetector
	startTime        time.Time
	lastSyncDuration time.Duration
	lastSyncTick     uint64
}

// SuppressLeaderTransfer suspends the hand-off of a slow store for five seconds. The application calls it
// while requests overload the store, because they would overload the next leader too.
func (h *Host) SuppressLeaderTransfer() {
	h.inbox.postTask(func() { h.slowness.Suppress(h.tickCount) })
}

// declinesLeadership reports whether the store hands its leaderships off and accepts no transfer.
func (h *Host) declinesLeadership() bool { return h.isDraining || h.slowness.IsSlow(h.tickCount) }

// detectSlowness starts the hand-off when the store becomes slow.
func (h *Host) detectSlowness() {
	wasDeclining := h.declinesLeadership()
	h.slowness.Update(h.tickCount, h.estimateSyncDuration(), h.listLivenessPeers())
	if !wasDeclining && h.declinesLeadership() {
		h.config.Logger.Warn("store is slow; handing off its leaderships",
			"latency", h.slowness.Latency(), "jitter", h.slowness.Jitter(), "median_peer_latency", h.slowness.MedianPeerLatency())
		h.metrics.slowPeriods.Inc()
		h.sendLivenessHeartbeats()
		h.drainLeaderships()
	}
}

// estimateSyncDuration returns the longer of the unfinished log sync and a recent one, or zero if the log is idle.
func (h *Host) estimateSyncDuration() time.Duration {
	duration := time.Duration(max(h.logStallTicks-1, 0)) * tickInterval
	if h.pendingLogWriteCount > 0 || h.tickCount <= h.lastSyncTick+syncSampleTicks {
		return max(duration, h.lastSyncDuration)
	}
	return duration
}
