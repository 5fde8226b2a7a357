package replication

const (
	// A group that has had holdDownLeaderCount unplanned leaders within holdDownPeriodTicks is held down for holdDownTicks.
	holdDownLeaderCount = 3
	holdDownPeriodTicks = 50
	holdDownTicks       = 100
	// A leader with a backlog extends that to at most maxHoldDownTicks.
	maxHoldDownTicks = 300
	// A leader that has sent rounds in minTimelyTickCount ticks since its last late envelope has no saturated link.
	minTimelyTickCount = 6
	// transferVoteContext is the context that Raft gives the vote requests of a leadership transfer.
	transferVoteContext = "CampaignTransfer"
)

// holdDown suspends the optional elections of a group, the early failover and the hand-off of a slow store, when they
// have not helped. Load that saturates a leader's link makes every leader seem silent or slow, and each election adds
// to it. See isFailoverHeldDown for the exceptions, and journal/raft-overload.md.
type holdDown struct {
	// periodEndTicks holds the end of holdDownPeriodTicks for each of the last leaders, the latest first.
	periodEndTicks      [holdDownLeaderCount]uint64
	endTick, maxEndTick uint64
	// The leader has sent rounds in timelyTickCount ticks since its store's lateEnvelopeCount last rose, most recently in lastRoundTick.
	timelyTickCount                  int
	lastRoundTick, lateEnvelopeCount uint64
	// predecessorNodeID is the node of the leader before the current one.
	predecessorNodeID uint32
}

func (d *holdDown) recordRound(tick, lateEnvelopeCount uint64) {
	if lateEnvelopeCount != d.lateEnvelopeCount {
		d.timelyTickCount = 0
	} else if tick != d.lastRoundTick {
		d.timelyTickCount++
	}
	d.lastRoundTick, d.lateEnvelopeCount = tick, lateEnvelopeCount
}

func (d *holdDown) recordNewLeader(tick uint64) {
	copy(d.periodEndTicks[1:], d.periodEndTicks[:])
	d.periodEndTicks[0] = tick + holdDownPeriodTicks
	if tick < d.periodEndTicks[holdDownLeaderCount-1] || tick < d.endTick {
		d.endTick = tick + holdDownTicks
		d.maxEndTick = tick + maxHoldDownTicks
	}
}

// recordBacklog extends a running hold-down, because its cause has not ended.
func (d *holdDown) recordBacklog(tick uint64) {
	if tick < d.endTick {
		d.endTick = min(tick+holdDownTicks, d.maxEndTick)
	}
}

// recordLeader is called when the replica has a leader. The hold-down counts only a new one whose predecessor seemed
// silent or slow. The first leader and a planned transfer, as after a split or a move, say nothing about a link.
func (c *campaigner) recordLeader() {
	r := c.replica
	term := r.hardState.Term
	isPlanned := term == c.transferTerm && !c.isLastLeaderDeclining()
	if c.lastLeaderTerm != 0 && c.lastLeaderTerm != term && !isPlanned {
		c.holdDown.recordNewLeader(r.host.tickCount)
	}
	if c.lastLeaderTerm != term {
		c.holdDown.timelyTickCount, c.holdDown.predecessorNodeID = 0, c.lastLeaderNodeID
	}
	c.lastLeaderTerm, c.lastLeaderNodeID = term, r.leaderNodeID
}

func (c *campaigner) isLastLeaderDeclining() bool {
	h := c.replica.host
	if c.lastLeaderNodeID == h.nodeID {
		return h.declinesLeadership()
	}
	p := h.peerTable.peers[c.lastLeaderNodeID]
	return p != nil && p.declinesLeadership
}

func (c *campaigner) isHeldDown() bool {
	return c.replica.host.tickCount < c.holdDown.endTick
}

// isFailoverHeldDown is false if the last election has evidently helped: the leader has worked without a queue, or its predecessor
// is still silent. A saturated link delays envelopes before it causes a silence, and empties once its store no longer leads.
// In a hold-down, a dead leader is replaced after liveness.TimeoutTicks.
func (c *campaigner) isFailoverHeldDown() bool {
	if !c.isHeldDown() || c.holdDown.timelyTickCount >= minTimelyTickCount {
		return false
	}
	predecessor := c.replica.host.peerTable.peers[c.holdDown.predecessorNodeID]
	return predecessor == nil || !predecessor.IsSilent(c.replica.host.tickCount)
}
