package replication

import (
	"slices"
	"time"
)

const (
	// A full proposalWindow takes twice the latency of the other stores plus windowQueueDelay to commit, and at most
	// maxWindowPeriod. That is shorter than a gateway's first attempt, so an overload causes few duplicate proposals.
	windowQueueDelay = 300 * time.Millisecond
	maxWindowPeriod  = 800 * time.Millisecond
	// minWindowBytes lets a group with few requests commit them at any latency.
	minWindowBytes = 32 << 10
	// burstFactor multiplies the window of a group that keeps up.
	burstFactor = 4
)

// proposalWindow bounds a leader's unapplied entries by what its group has recently applied.
//
// An entry cannot be withdrawn from the log, so a backlog there outlasts its clients, and their retries add to it. A
// command that waits for the window fails without any effect instead. The window follows whatever limits the group:
// links, drives or processors. It is larger while the group keeps up, so that it follows a step in the load
// within a few round trips. See journal/raft-overload.md.
type proposalWindow struct {
	// samples ascend by tick, and are at most one period old.
	samples []appliedSample
	// overloadEndTick is maxWindowPeriod after the last command that has exceeded Config.MaxProposalWait. Until then the group does not keep up,
	// even if no proposal is late: the queue of a saturated link also raises the latencies that hasLateProposal compares with.
	overloadEndTick uint64
}

// appliedSample has the log offset of the applied index at the first proposal of a tick.
type appliedSample struct {
	tick   uint64
	offset int
}

// computeBytes returns the size of the window, when the entries up to appliedOffset are applied.
func (w *proposalWindow) computeBytes(tick uint64, period time.Duration, appliedOffset int) int {
	w.samples = slices.DeleteFunc(w.samples, func(sample appliedSample) bool { return sample.tick+uint64(period/tickInterval) < tick })
	if len(w.samples) == 0 || w.samples[len(w.samples)-1].tick != tick {
		w.samples = append(w.samples, appliedSample{tick, appliedOffset})
	}
	return max(appliedOffset-w.samples[0].offset, minWindowBytes)
}

// isWindowFull reports whether the leader must not propose another entry of commands yet.
func (t *requestTracker) isWindowFull() bool {
	r := t.replica
	appliedOffset := r.log.EndOffset(r.applied.Index)
	period := min(2*r.host.slowness.MedianPeerLatency()+windowQueueDelay, maxWindowPeriod)
	windowBytes := r.leader.window.computeBytes(r.host.tickCount, period, appliedOffset)
	unappliedBytes := r.log.EndOffset(r.log.LastIndex()) - appliedOffset
	if unappliedBytes >= windowBytes/2 {
		r.host.slowness.RecordBacklog(r.host.tickCount)
		r.campaigner.holdDown.recordBacklog(r.host.tickCount)
	}
	if r.host.tickCount >= r.leader.window.overloadEndTick && !t.hasLateProposal() && !r.campaigner.isHeldDown() {
		windowBytes *= burstFactor
	}
	return unappliedBytes >= windowBytes
}

// hasLateProposal reports whether a proposal has taken much longer than the round trips and syncs of the other stores.
func (t *requestTracker) hasLateProposal() bool {
	maxAge := min(2*t.replica.host.slowness.MedianPeerLatency()+maxBatchInterval, maxWindowPeriod)
	return len(t.proposals) > 0 && time.Since(t.proposals[0].startTime) > maxAge
}

// proposeQueuedRequests takes the queued commands. Host commands ignore the window, because a split can end an overload.
func (t *requestTracker) proposeQueuedRequests() {
	r := t.replica
	for len(t.queuedRequests) > 0 {
		index := 0
		if t.isWindowFull() {
			index = slices.IndexFunc(t.queuedRequests, func(queued request) bool { return queued.hostCommand != nil })
		}
		if index < 0 {
			t.expireWaitingCommands()
			return
		}
		if next := t.queuedRequests[index]; next.hostCommand != nil {
			t.queuedRequests = slices.Delete(t.queuedRequests, index, index+1)
			t.proposeHostCommand(next.hostCommand, next.onResult)
		} else {
			t.proposeCommands()
			r.drainReady()
		}
	}
	t.queuedRequests = nil
}

func (t *requestTracker) expireWaitingCommands() {
	h := t.replica.host
	count := 0
	for count < len(t.queuedRequests) && time.Since(t.queuedRequests[count].queueTime) >= h.config.MaxProposalWait {
		count++
	}
	if count > 0 {
		t.replica.leader.window.overloadEndTick = h.tickCount + uint64(maxWindowPeriod/tickInterval)
	}
	failRequests(t.queuedRequests[:count], ErrOverloaded)
	h.metrics.refusedCommands.Add(float64(count))
	t.queuedRequests = t.queuedRequests[count:]
}
