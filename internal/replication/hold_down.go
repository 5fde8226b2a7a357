package replication

const (
	// A group that has had holdDownLeaderCount unplanned leaders within holdDownPeriodTicks is held down for holdDownTicks.
	holdDownLeaderCount = 3
	holdDownPeriodTicks = 50
	holdDownTicks       = 100
	// A leader with a backlog extends that to at most maxHoldDownTicks.
	maxHoldDownTicks = 300
	// transferVoteContext is the context that Raft gives the vote requests of a leadership transfer.
	transferVoteContext = "CampaignTransfer"
)

// holdDown suspends the optional elections of a group, the early failover and the hand-off of a slow store, when they
// have not helped. Load that saturates a leader's link makes every leader seem silent or slow, and each election adds
// to it. A dead leader is still replaced after liveness.TimeoutTicks. See journal/raft-overload.md.
type holdDown struct {
	// periodEndTicks holds the end of holdDownPeriodTicks for each of the last leaders, the latest first.
	periodEndTicks      [holdDownLeaderCount]uint64
	endTick, maxEndTick uint64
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
