package replication

import (
	"cmp"
	"slices"

	"github.com/tristore/tristore/internal/replication/election"
	"github.com/tristore/tristore/internal/replication/proof"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// witnessPins lets a store restart while a site is down. It belongs to the event loop.
//
// A current store that only four or five peers follow pins them: it records their run IDs. After a restart, four of
// them that agree and are still in those runs prove it, because they cannot have been restored.
//
// The other five voters are a quorum, though, so the store must never commit with them unnoticed. It therefore takes
// Raft messages only from pinned peers, and from none while four of those are silent. When a further peer appears,
// the store replaces its pins durably. It stays bound by the former ones until so many of them have reported a counter
// from after that write that any four would contradict an older copy. That takes about two heartbeats.
type witnessPins struct {
	// initial are the pins with which this run has started.
	initial []*pb.PinnedWitness
	// binding holds the present pins, if any, and the former ones that can still prove a copy.
	binding []*pinSet
}

// pinSet is one value of EvidenceState.PinnedWitnesses.
type pinSet struct {
	witnesses  []*pb.PinnedWitness
	isReplaced bool
	// releaseSyncCount is a count at which the replacement was durable, or 0 until then.
	releaseSyncCount uint64
}

func newWitnessPins(witnesses []*pb.PinnedWitness) witnessPins {
	pins := witnessPins{initial: witnesses}
	pins.replace(witnesses)
	return pins
}

func (w *witnessPins) replace(witnesses []*pb.PinnedWitness) {
	for _, set := range w.binding {
		set.isReplaced = true
	}
	if len(witnesses) > 0 {
		w.binding = append(w.binding, &pinSet{witnesses: witnesses})
	}
}

func (w *witnessPins) listReplaced() []*pinSet {
	return slices.DeleteFunc(slices.Clone(w.binding), func(set *pinSet) bool { return !set.isReplaced })
}

func isPinned(witnesses []*pb.PinnedWitness, nodeID uint32) bool {
	return slices.ContainsFunc(witnesses, func(witness *pb.PinnedWitness) bool { return witness.NodeId == nodeID })
}

// pinManager maintains the store's witnessPins, and decides whose Raft messages they exclude.
type pinManager struct {
	host    *Host
	pinSets witnessPins
}

// discardPins is for a store that a witness has contradicted, or that an operator has attested.
func (m *pinManager) discardPins() {
	e := &m.host.witness.evidence
	m.pinSets = witnessPins{}
	e.state.PinnedWitnesses = nil
	e.needsSync = true
}

func (m *pinManager) isProvedByPinnedWitnesses() bool {
	h := m.host
	agreeingCount := 0
	for _, witness := range m.pinSets.initial {
		if p := h.peerTable.peers[witness.NodeId]; p != nil && p.runID == witness.RunId && h.witness.evidence.comparisons[p.storeID] == counterAgrees {
			agreeingCount++
		}
	}
	return agreeingCount >= proof.RunningWitnessCount
}

// listFollowingPeers returns the peers that follow the store's counter, by ascending node ID.
func (m *pinManager) listFollowingPeers() (following []*pb.PinnedWitness) {
	h := m.host
	for nodeID, p := range h.peerTable.peers {
		if h.witness.isPeerWitnessing(p) {
			following = append(following, &pb.PinnedWitness{NodeId: nodeID, RunId: p.runID})
		}
	}
	slices.SortFunc(following, func(a, b *pb.PinnedWitness) int { return cmp.Compare(a.NodeId, b.NodeId) })
	return following
}

// updatePins keeps the pins of a store without a quorum, so that they outlast the stop of a second voter.
func (m *pinManager) updatePins() {
	h := m.host
	e := &h.witness.evidence
	m.pinSets.binding = slices.DeleteFunc(m.pinSets.binding, m.isPinSetReleased)
	following, pinned := m.listFollowingPeers(), e.state.PinnedWitnesses
	switch {
	case slices.EqualFunc(following, pinned, (*pb.PinnedWitness).EqualVT):
		return
	case proof.CanPin(len(following)) && e.isCurrent() && slices.ContainsFunc(h.replicaTable.ordered, (*replica).hasWitnessedQuorum):
		e.state.PinnedWitnesses = following
	case len(pinned) > 0 && slices.ContainsFunc(following, func(witness *pb.PinnedWitness) bool { return !isPinned(pinned, witness.NodeId) }):
		e.state.PinnedWitnesses = nil
	default:
		return
	}
	m.pinSets.replace(e.state.PinnedWitnesses)
	e.needsSync = true
}

// recordDurableReplacement follows the sync of an EvidenceState that holds none of sets.
func (m *pinManager) recordDurableReplacement(sets []*pinSet) {
	for _, set := range sets {
		set.releaseSyncCount = cmp.Or(set.releaseSyncCount, m.host.witness.evidence.syncCount.Load())
	}
}

// isPinSetReleased reports whether set can prove no copy of the store any more.
func (m *pinManager) isPinSetReleased(set *pinSet) bool {
	h := m.host
	if set.releaseSyncCount == 0 {
		return false
	}
	unawareCount := 0
	for _, witness := range set.witnesses {
		p := h.peerTable.peers[witness.NodeId]
		hasRestarted := p != nil && p.IsLive() && p.runID != witness.RunId
		hasLaterCounter := p != nil && p.witnessedRunID == h.identity.RunId && p.witnessedSyncCount >= set.releaseSyncCount
		if !hasRestarted && !hasLaterCounter {
			unawareCount++
		}
	}
	return !proof.IsHiddenFrom(unawareCount) || m.isHiddenFrom(set) && m.hasReplacedWitnesses()
}

// hasReplacedWitnesses reports whether five voters of every group follow a store whose four pinned witnesses are silent.
// A group has only four other voters, so one of those witnesses was replaced. A learner or a former voter shows nothing
// of the kind. The store takes no Raft message, so it learns of new voters from its fork polls.
func (m *pinManager) hasReplacedWitnesses() bool {
	following := m.listFollowingPeers()
	return len(following) > proof.RunningWitnessCount && !slices.ContainsFunc(m.host.replicaTable.ordered, func(r *replica) bool {
		voterNodeIDs := appendVoterNodeIDs(slices.Clone(r.history.forkPoll.nodeIDs), r.descriptor)
		followingNodeIDs := slices.DeleteFunc(voterNodeIDs, func(nodeID uint32) bool { return !isPinned(following, nodeID) })
		return r.may(canRespond) && len(followingNodeIDs) <= proof.RunningWitnessCount
	})
}

func (m *pinManager) isHiddenFrom(set *pinSet) bool {
	h := m.host
	silentCount := 0
	for _, witness := range set.witnesses {
		if p := h.peerTable.peers[witness.NodeId]; p == nil || !h.witness.isPeerWitnessing(p) {
			silentCount++
		}
	}
	return proof.IsHiddenFrom(silentCount)
}

// isSuspended reports whether the store takes no Raft message, because four of its pinned witnesses are silent.
func (m *pinManager) isSuspended() bool {
	return slices.ContainsFunc(m.pinSets.binding, m.isHiddenFrom)
}

func (m *pinManager) ignoresRaftMessages(nodeID uint32) bool {
	return m.isSuspended() || slices.ContainsFunc(m.pinSets.binding, func(set *pinSet) bool { return !isPinned(set.witnesses, nodeID) })
}

func (r *replica) canReachQuorum() bool {
	return election.HasQuorum(r.descriptor, r.host.peerTable.isMemberLive) && !r.host.pins.isSuspended()
}
