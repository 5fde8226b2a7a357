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
	// idleIntervalPercent of that interval applies while commits are fast. A value of 67 takes 3 ms off a read. It is off because it costs 3 to
	// 10% more processor time, and more elections among stalling stores. Use it on idle, steady machines. See journal/follower-commit.md.
	idleIntervalPercent = 100
	// From this batch interval on, the store's output as a follower also waits for its next round as
	// a leader, and shares that round's envelopes and sync. See journal/raft-batching.md.
	minSharedRoundInterval = 6 * time.Millisecond
	// Between distant sites, a round of requestsPerRound requests has amortized its envelopes, so a store with many callers
	// shortens its interval to minSharedRoundInterval. A rising commit latency lengthens it again, to 1/maxRoundsPerCommitLatency
	// of that latency. See journal/follower-commit.md.
	requestsPerRound          = 16
	maxRoundsPerCommitLatency = 5
)

// loopState is the part of a Host that only the event loop uses.
type loopState struct {
	tickCount uint64
	// tombstones holds, for each group whose local replica was deleted, the descriptor that removed it.
	tombstones     map[uint64]*Descriptor
	confirmedSpans confirmedSpans
	lastRequestID  uint64
	isDraining     bool
	slowness       liveness.SlownessDetector
	startTime      time.Time
}

func newLoopState() loopState {
	return loopState{
		tombstones:     map[uint64]*Descriptor{},
		confirmedSpans: confirmedSpans{},
		// A proposal ID must not match an entry that an earlier run proposed.
		lastRequestID: newRandomID() >> 1,
		startTime:     time.Now(),
	}
}

// eventLoop decides when replicas process their input, are ticked and start a round.
type eventLoop struct {
	host *Host
	// dirtyReplicas have input that processReplicas has not handled yet.
	dirtyReplicas []*replica
	// awakeReplicas are ticked. The others are quiescent.
	awakeReplicas []*replica
	// tickedReplicaCount is the number of awakeReplicas at the start of the last tick.
	tickedReplicaCount int
	// busyReplicaCount counts the replicas with a proposal or read in flight.
	busyReplicaCount int
	// commitLatency is the exponentially weighted time from a proposal to its commit, or from a poll to its quorum.
	commitLatency time.Duration
	// requestGap is the exponentially weighted time per request, up to lastRoundTime.
	requestGap    time.Duration
	lastRoundTime time.Time
	// hasShortRounds is set while the request rate shortens the batch interval by at least a third. A subscriber's sync then waits for its round.
	hasShortRounds bool
	// hasDeadSite is as of the last tick. Every quorum then needs other leaders, so they must not hold their output.
	hasDeadSite  bool
	requestBatch []request
	catchUp      catchUpPacer
}

func (l *eventLoop) runEventLoop() {
	h := l.host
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
	defer h.failover.pingTimer.Stop()
	// While isBatchOpen, requests accumulate in the inbox; they share one entry per group, one
	// envelope per peer and one sync.
	isBatchOpen, isHoldingOutput := true, false
	l.sweepReplicas()
	h.sender.sendLivenessHeartbeats()
	for {
		if !isHoldingOutput || h.sender.hasUrgentOutput {
			l.flushOutput()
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
		case <-h.failover.pingTimer.C:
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
			h.router.handleEnvelope(received.nodeID, received.envelope)
		}
		if isTick {
			l.processReplicas()
			l.handleTick()
		}
		if isPingTick {
			l.processReplicas()
			h.failover.handlePingTick()
		}
		l.processReplicas()
		if isSyncDue || h.logWriter.hasUrgentWrite {
			h.logWriter.flushLogWrites()
		}
		for !isBatchOpen || l.busyReplicaCount == 0 {
			if isBatchOpen = l.admitRequests(); !isBatchOpen {
				batchTimer.Stop()
				isHoldingOutput = false
				break
			}
			interval := l.chooseBatchInterval()
			batchTimer.Reset(interval)
			l.processReplicas()
			isHoldingOutput = interval >= minSharedRoundInterval && !l.hasDeadSite
			if syncDelay := h.logWriter.computeSyncDelay(interval); isHoldingOutput && syncDelay > 0 {
				h.sender.sendEnvelopes()
				syncTimer.Reset(syncDelay)
			} else {
				l.flushOutput()
			}
		}
	}
}

func (l *eventLoop) chooseBatchInterval() time.Duration {
	h := l.host
	latencyInterval := max(l.commitLatency/roundsPerCommitLatency, h.config.BatchInterval)
	distantInterval := min(h.slowness.MedianRoundTrip()*roundTripPercent/100, maxDistantBatchInterval)
	if distantInterval < minSharedRoundInterval {
		l.hasShortRounds = false
		return max(min(latencyInterval, maxBatchInterval), distantInterval)
	}
	idleInterval := max(distantInterval*idleIntervalPercent/100, minSharedRoundInterval)
	requestInterval := max(minSharedRoundInterval, requestsPerRound*l.requestGap, l.commitLatency/maxRoundsPerCommitLatency)
	l.hasShortRounds = requestInterval <= distantInterval*2/3
	return min(max(latencyInterval, idleInterval), max(distantInterval, maxBatchInterval), requestInterval)
}

// recordRound notes that a round starts with requestCount requests.
func (l *eventLoop) recordRound(now time.Time, requestCount int) {
	gap := min(now.Sub(l.lastRoundTime)/time.Duration(requestCount), maxDistantBatchInterval)
	l.requestGap += (gap - l.requestGap) / 8
	l.lastRoundTime = now
}

func (l *eventLoop) recordRoundLatency(latency time.Duration) {
	l.commitLatency += (min(latency, 2*roundsPerCommitLatency*maxBatchInterval) - l.commitLatency) / 8
}

func (l *eventLoop) processReplicas() {
	// Processing a replica can append others, such as the children of a split.
	for i := 0; i < len(l.dirtyReplicas); i++ {
		r := l.dirtyReplicas[i]
		r.isDirty = false
		r.processInput()
	}
	clear(l.dirtyReplicas)
	l.dirtyReplicas = l.dirtyReplicas[:0]
}

// flushOutput sends before it writes, so that the leader's sync overlaps the round trip.
func (l *eventLoop) flushOutput() {
	h := l.host
	h.sender.hasUrgentOutput = false
	h.sender.sendEnvelopes()
	h.logWriter.flushLogWrites()
}

func (w *logWriter) flushLogWrites() {
	w.hasUrgentWrite = false
	w.host.witness.attachEvidence()
	if len(w.logWrites) > 0 {
		w.pendingLogWriteCount += len(w.logWrites)
		w.logQueue.push(w.logWrites...)
		clear(w.logWrites)
		w.logWrites = w.logWrites[:0]
	}
}

func (l *eventLoop) handleTick() {
	h := l.host
	h.tickCount++
	if h.logWriter.pendingLogWriteCount > 0 {
		if h.logWriter.logStallTicks++; h.logWriter.logStallTicks == diskStallTicks {
			h.config.Logger.Error("log sync is stalled; sending nothing until it completes", "duration", diskStallTicks*tickInterval)
		}
	}
	if l.busyReplicaCount > 0 {
		l.catchUp.recordRequests()
	}
	h.peerTable.expirePeers()
	l.hasDeadSite = liveness.HasDeadSite(h.peerTable.listLivenessPeers())
	h.witness.tickEvidence()
	h.detectSlowness()
	h.space.handleTick()
	h.router.expireEarlyMessages()
	if h.tickCount%sweepIntervalTicks == 0 {
		l.sweepReplicas()
	}
	awakeReplicas := l.awakeReplicas
	l.awakeReplicas, l.tickedReplicaCount = nil, len(awakeReplicas)
	for _, r := range awakeReplicas {
		r.isAwake = false
		if r.tick() {
			r.wake()
		}
		r.markDirty()
	}
	if h.tickCount%liveness.HeartbeatIntervalTicks == 0 {
		h.sender.sendLivenessHeartbeats()
	}
}

// sweepReplicas is the only periodic work for quiescent replicas. It renews the subscriptions to
// their peers' liveness, compares the voters with the desired ones and updates the gauges.
func (l *eventLoop) sweepReplicas() {
	h := l.host
	var memberCount, leaderCount, leaderlessCount, unconfirmedCount, unverifiedCount int
	for _, r := range h.replicaTable.ordered {
		if h.tickCount%liveness.SubscriptionRenewalTicks == 0 {
			r.subscribeToMembers()
			r.comparer.requestMajorityDigest(h.tickCount / liveness.SubscriptionRenewalTicks)
		}
		if r.may(canRespond) {
			memberCount++
		}
		if r.leader != nil {
			leaderCount++
			r.leader.reconcileMembership()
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
	h.memberReplicaCount.Store(int64(memberCount))
	h.metrics.replicas.Set(float64(len(h.replicaTable.ordered)))
	h.metrics.leaders.Set(float64(leaderCount))
	h.metrics.awakeReplicas.Set(float64(len(l.awakeReplicas)))
	h.metrics.leaderlessReplicas.Set(float64(leaderlessCount))
	h.metrics.unverifiedReplicas.Set(float64(unverifiedCount))
	h.metrics.unconfirmedReplicas.Set(float64(unconfirmedCount))
}
