package replication

import (
	"time"

	"github.com/tristore/tristore/internal/replication/liveness"
)

// A Raft round costs every store of the group some system calls and a sync, whatever its size.
// The batch interval therefore grows with the commit latency, to which it adds a sixth on average.
// See journal/index-commit-path.md.
const (
	roundsPerCommitLatency = 3
	maxBatchInterval       = 10 * time.Millisecond
	// Between distant sites the interval is roundTripPercent of the round trip, up to maxDistantBatchInterval.
	roundTripPercent        = 60
	maxDistantBatchInterval = 12 * time.Millisecond
	// From this batch interval on, the store's output as a follower also waits for its next round as
	// a leader, and shares that round's envelopes and sync. See journal/raft-batching.md.
	minSharedRoundInterval = 6 * time.Millisecond
)

// loopState is the part of a Host that only the event loop uses.
type loopState struct {
	tickCount uint64
	peers     map[uint32]*peer
	// tombstones holds, for each group whose local replica was deleted, the descriptor that removed it.
	tombstones     map[uint64]*Descriptor
	confirmedSpans confirmedSpans
	// dirtyReplicas have input that processReplicas has not handled yet.
	dirtyReplicas []*replica
	// awakeReplicas are ticked. The others are quiescent.
	awakeReplicas []*replica
	// busyReplicaCount counts the replicas with a proposal or read in flight.
	busyReplicaCount int
	// commitLatency is the exponentially weighted time from a proposal to its commit, or from a poll to its quorum.
	commitLatency time.Duration
	requestBatch  []request
	lastRequestID uint64
	earlyMessages []earlyMessage
	earlyBytes    int
	// peersWithOutput have a nonempty outbox.
	peersWithOutput []*peer
	// hasUrgentOutput is set if the output must not wait for the next round.
	hasUrgentOutput bool
	isDraining      bool
	slownessState
	failoverState
	catchUpBudget catchUpBudget

	logWrites            []logWrite
	pendingLogWriteCount int
	logStallTicks        int

	snapshotQueue        []snapshotJob
	sendingSnapshotCount int
	snapshotSessions     map[uint64]*snapshotSession
	runningChecksumCount int

	comparisonQueue        []*replica
	runningComparisonCount int
}

func newLoopState() loopState {
	return loopState{
		peers:            map[uint32]*peer{},
		tombstones:       map[uint64]*Descriptor{},
		confirmedSpans:   confirmedSpans{},
		snapshotSessions: map[uint64]*snapshotSession{},
		// A proposal ID must not match an entry that an earlier run proposed.
		lastRequestID: newRandomID() >> 1,
		slownessState: slownessState{startTime: time.Now()},
		failoverState: failoverState{pingTimer: time.NewTimer(liveness.PingTickInterval), urgentReplicas: map[*replica]struct{}{}},
	}
}

func (h *Host) runEventLoop() {
	defer func() {
		switch value := recover().(type) {
		case nil:
		case storeFailure:
			h.store.Fail(value.error)
		default:
			panic(value)
		}
	}()
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	batchTimer := time.NewTimer(h.config.BatchInterval)
	defer batchTimer.Stop()
	syncTimer := time.NewTimer(h.config.BatchInterval)
	defer syncTimer.Stop()
	defer h.pingTimer.Stop()
	// While isBatchOpen, requests accumulate in the inbox; they share one entry per group, one
	// envelope per peer and one sync.
	isBatchOpen, isHoldingOutput := true, false
	h.sweepReplicas()
	h.sendLivenessHeartbeats()
	for {
		if !isHoldingOutput || h.hasUrgentOutput {
			h.flushOutput()
		}
		var isTick, isPingTick, isSyncDue bool
		select {
		case <-h.inbox.wakeup:
		case <-batchTimer.C:
			isBatchOpen = false
		case <-syncTimer.C:
			isSyncDue = true
		case <-ticker.C:
			isTick = true
		case <-h.pingTimer.C:
			isPingTick = true
		case <-h.Failed():
			return
		case <-h.ctx.Done():
			return
		}
		// Input comes before the tick, so that a delayed loop does not mistake its backlog for silence.
		envelopes, tasks := h.inbox.takeEvents()
		for _, task := range tasks {
			task()
		}
		for _, received := range envelopes {
			h.handleEnvelope(received.nodeID, received.envelope)
		}
		if isTick {
			h.processReplicas()
			h.handleTick()
		}
		if isPingTick {
			h.processReplicas()
			h.handlePingTick()
		}
		h.processReplicas()
		if isSyncDue {
			h.flushLogWrites()
		}
		for !isBatchOpen || h.busyReplicaCount == 0 {
			if isBatchOpen = h.admitRequests(); !isBatchOpen {
				batchTimer.Stop()
				isHoldingOutput = false
				break
			}
			interval := h.computeBatchInterval()
			batchTimer.Reset(interval)
			h.processReplicas()
			isHoldingOutput = interval >= minSharedRoundInterval
			if syncDelay := h.computeSyncDelay(interval); isHoldingOutput && syncDelay > 0 {
				h.sendEnvelopes()
				syncTimer.Reset(syncDelay)
			} else {
				h.flushOutput()
			}
		}
	}
}

func (h *Host) computeBatchInterval() time.Duration {
	interval := min(max(h.commitLatency/roundsPerCommitLatency, h.config.BatchInterval), maxBatchInterval)
	return max(interval, min(h.slowness.MedianRoundTrip()*roundTripPercent/100, maxDistantBatchInterval))
}

func (h *Host) recordRoundLatency(latency time.Duration) {
	h.commitLatency += (min(latency, 2*roundsPerCommitLatency*maxBatchInterval) - h.commitLatency) / 8
}

func (h *Host) processReplicas() {
	// Processing a replica can append others, such as the children of a split.
	for i := 0; i < len(h.dirtyReplicas); i++ {
		r := h.dirtyReplicas[i]
		r.isDirty = false
		r.processInput()
	}
	clear(h.dirtyReplicas)
	h.dirtyReplicas = h.dirtyReplicas[:0]
}

// flushOutput sends before it writes, so that the leader's sync overlaps the round trip.
func (h *Host) flushOutput() {
	h.hasUrgentOutput = false
	h.sendEnvelopes()
	h.flushLogWrites()
}

func (h *Host) flushLogWrites() {
	h.attachEvidence()
	if len(h.logWrites) > 0 {
		h.pendingLogWriteCount += len(h.logWrites)
		h.logQueue.push(h.logWrites...)
		clear(h.logWrites)
		h.logWrites = h.logWrites[:0]
	}
}

func (h *Host) handleTick() {
	h.tickCount++
	if h.pendingLogWriteCount > 0 {
		if h.logStallTicks++; h.logStallTicks == diskStallTicks {
			h.config.Logger.Error("log sync is stalled; sending nothing until it completes", "duration", diskStallTicks*tickInterval)
		}
	}
	h.expirePeers()
	h.tickEvidence()
	h.detectSlowness()
	h.expireEarlyMessages()
	if h.tickCount%sweepIntervalTicks == 0 {
		h.sweepReplicas()
	}
	awakeReplicas := h.awakeReplicas
	h.awakeReplicas = nil
	for _, r := range awakeReplicas {
		r.isAwake = false
		if r.tick() {
			r.wake()
		}
		r.markDirty()
	}
	if h.tickCount%liveness.HeartbeatIntervalTicks == 0 {
		h.sendLivenessHeartbeats()
	}
}

// sweepReplicas is the only periodic work for quiescent replicas. It renews the subscriptions to
// their peers' liveness, compares the voters with the desired ones and updates the gauges.
func (h *Host) sweepReplicas() {
	var leaderCount, leaderlessCount, unconfirmedCount, unverifiedCount int
	for _, r := range h.replicaTable.ordered {
		if h.tickCount%liveness.SubscriptionRenewalTicks == 0 {
			r.subscribeToMembers()
			r.requestMajorityDigest(h.tickCount / liveness.SubscriptionRenewalTicks)
		}
		if r.leader != nil {
			leaderCount++
			r.reconcileMembership()
		} else if r.leaderID == 0 {
			leaderlessCount++
		}
		if !r.election.IsConfirmed() {
			unconfirmedCount++
		}
		if !r.listOpenChecks().isVerified() {
			unverifiedCount++
		}
	}
	h.metrics.replicas.Set(float64(len(h.replicaTable.ordered)))
	h.metrics.leaders.Set(float64(leaderCount))
	h.metrics.awakeReplicas.Set(float64(len(h.awakeReplicas)))
	h.metrics.leaderlessReplicas.Set(float64(leaderlessCount))
	h.metrics.unverifiedReplicas.Set(float64(unverifiedCount))
	h.metrics.unconfirmedReplicas.Set(float64(unconfirmedCount))
}
