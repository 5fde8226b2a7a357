package replication

import "time"

// syncSampleTicks is how long a finished sync represents the disk.
const syncSampleTicks = 3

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
	h.slowness.Update(h.tickCount, h.logWriter.estimateSyncDuration(), h.peerTable.listLivenessPeers())
	if !wasDeclining && h.declinesLeadership() {
		h.config.Logger.Warn("store is slow; handing off its leaderships",
			"latency", h.slowness.Latency(), "jitter", h.slowness.Jitter(), "median_peer_latency", h.slowness.MedianPeerLatency())
		h.metrics.slowPeriods.Inc()
		h.sender.sendLivenessHeartbeats()
		h.drainLeaderships()
	}
}

// estimateSyncDuration returns the longer of the unfinished log sync and a recent one, or zero if the log is idle.
func (w *logWriter) estimateSyncDuration() time.Duration {
	duration := time.Duration(max(w.logStallTicks-1, 0)) * tickInterval
	if w.pendingLogWriteCount > 0 || w.host.tickCount <= w.lastSyncTick+syncSampleTicks {
		return max(duration, w.lastSyncDuration)
	}
	return duration
}
