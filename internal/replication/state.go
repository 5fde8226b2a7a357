package replication

import (
	"fmt"
	"slices"
)

// replicaState determines what a replica may do. stateTable defines it.
//
// A running replica is in the state that selectRunningState derives from the results of its term poll, its history poll
// and its comparisons, so that state cannot be out of date. stop puts it into a stopped state, which only resume or
// another stop ends. The weight of its vote is a separate matter; see package election.
type replicaState uint8

const (
	// stateRunning stands for the six running states in replica.lifecycle and in transitions.
	stateRunning replicaState = iota
	// statePollingUnverified polls the terms of its peers, and its rows are not verified.
	statePollingUnverified
	// statePolling polls the terms of its peers. It has no RawNode, so it serves only snapshots and local views.
	statePolling
	// stateUnverified waits for a majority to agree with its history.
	stateUnverified
	// stateUncompared has the rows of a learner's snapshot, or rows from before 0.3.0. It may lead, because their first
	// comparison needs a leader.
	stateUncompared
	stateServing
	// stateDiverged waits for a snapshot to replace its rows. Its log is sound.
	stateDiverged
	// stateSuspended waits for its writes to end, and then installs a snapshot or repeats its term poll.
	stateSuspended
	// stateRetiring was removed, and keeps its rows until its successors hold them.
	stateRetiring
	// stateContradicted keeps its rows and log until an operator has chosen a history.
	stateContradicted
	// stateAbandoned was stopped by Host.AbandonReplicas. It applies its log for a metadata recovery.
	stateAbandoned
	stateDeleted
	stateCount
)

// permissions is a set of actions that a replica may take.
type permissions uint8

const (
	// canRespond is to handle messages and ticks.
	canRespond permissions = 1 << iota
	// canVote is to take part in Raft: to vote and to acknowledge entries.
	canVote
	// canApply is to apply entries.
	canApply
	// canCampaign is to become the leader, and to propose a consistency check.
	canCampaign
	// canLead is to keep a leadership. A leader without it transfers the leadership.
	canLead
	// canServe is to return results, to send snapshots and to change the membership.
	canServe
)

var stateTable = [stateCount]struct {
	name        string
	permissions permissions
	nextStates  []replicaState
}{
	stateRunning:           {"running", 0, []replicaState{stateSuspended, stateRetiring, stateContradicted, stateAbandoned}},
	statePollingUnverified: {"polling unverified", canRespond, nil},
	statePolling:           {"polling", canRespond | canServe, nil},
	stateUnverified:        {"unverified", canRespond | canVote | canApply | canCampaign, nil},
	stateUncompared:        {"uncompared", canRespond | canVote | canApply | canCampaign | canLead, nil},
	stateServing:           {"serving", canRespond | canVote | canApply | canCampaign | canLead | canServe, nil},
	stateDiverged:          {"diverged", canRespond | canVote, nil},
	stateSuspended:         {"suspended", 0, []replicaState{stateRunning}},
	stateRetiring:          {"retiring", 0, []replicaState{stateContradicted, stateDeleted}},
	stateContradicted:      {"contradicted", 0, []replicaState{stateAbandoned}},
	stateAbandoned:         {"abandoned", canApply, []replicaState{stateRetiring}},
	stateDeleted:           {"deleted", 0, nil},
}

func (s replicaState) String() string { return stateTable[s].name }

func (s replicaState) has(permission permissions) bool {
	return stateTable[s].permissions&permission != 0
}

// changeTo returns an error, and keeps the state, unless stateTable has the transition.
func (s *replicaState) changeTo(next replicaState) error {
	if next != *s && !slices.Contains(stateTable[*s].nextStates, next) {
		return fmt.Errorf("a replica cannot change from state %q to state %q", *s, next)
	}
	*s = next
	return nil
}

// openChecks lists what a replica has yet to show. They outlast a stopped state.
type openChecks struct {
	needsTermPoll, needsHistoryPoll, needsComparison, isDiverged bool
}

func (c openChecks) isVerified() bool {
	return !c.needsHistoryPoll && !c.needsComparison && !c.isDiverged
}

func (c openChecks) selectRunningState() replicaState {
	switch {
	case c.needsTermPoll && c.isVerified():
		return statePolling
	case c.needsTermPoll:
		return statePollingUnverified
	case c.isDiverged:
		return stateDiverged
	case c.needsHistoryPoll:
		return stateUnverified
	case c.needsComparison:
		return stateUncompared
	}
	return stateServing
}

func (r *replica) listOpenChecks() openChecks {
	return openChecks{r.election.IsPolling(), r.history.historyPoll != nil, r.comparer.needsComparison, r.isDiverged}
}

// may reports whether the replica's present state has permission.
func (r *replica) may(permission permissions) bool {
	if r.lifecycle == stateRunning {
		return r.listOpenChecks().selectRunningState().has(permission)
	}
	return r.lifecycle.has(permission)
}
