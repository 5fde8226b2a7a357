package election

import (
	"cmp"
	"math/bits"
	"slices"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

const (
	maxReplicaCount   = 9
	initialTerm       = 1
	maxTerm           = 3
	maxEntriesPerTerm = 2
	// A machine only compares nonces with its own, so two values represent all of them.
	currentRunNonce = 100
	earlierRunNonce = 200
	// noCandidate is NoCandidateID in replicaState.candidateID.
	noCandidate = 0xff
)

// bitSet is a set of replica IDs, which start at 1, or of entry IDs.
type bitSet uint16

func (s bitSet) contains(element uint8) bool { return s&(1<<element) != 0 }
func (s *bitSet) add(element uint8)          { *s |= 1 << element }
func (s bitSet) countElements() int          { return bits.OnesCount16(uint16(s)) }
func (s bitSet) findHighest() uint8          { return uint8(bits.Len16(uint16(s)) - 1) }

func (s bitSet) iterateElements(yield func(uint8) bool) {
	for remaining := uint16(s); remaining != 0; remaining &= remaining - 1 {
		if !yield(uint8(bits.TrailingZeros16(remaining))) {
			return
		}
	}
}

// Entry IDs ascend by term and then by index. Entry 0 is committed on all replicas from the start.
func makeEntryID(term, indexInTerm uint8) uint8 { return (term-1)*maxEntriesPerTerm + indexInTerm + 1 }

func getEntryTerm(entryID uint8) uint8 {
	return max(initialTerm, (entryID+maxEntriesPerTerm-1)/maxEntriesPerTerm)
}

// machineState is a Machine as a comparable value.
type machineState struct {
	isConfirmed, isPolling, isCandidate bool
	// term is the candidacy's, or the highest of the poll.
	term                                uint8
	askedCount                          uint8
	grantedIDs, provedIDs, confirmedIDs bitSet
}

func encodeMachine(m *Machine) machineState {
	state := machineState{isConfirmed: m.isConfirmed, isPolling: m.poll != nil, isCandidate: m.candidacy != nil}
	var witnesses witnessSet
	switch {
	case state.isPolling:
		state.term = uint8(m.poll.highestTerm)
		witnesses = m.poll.witnesses
	case state.isCandidate:
		state.term = uint8(m.candidacy.term)
		state.askedCount = uint8(m.candidacy.askedCount)
		witnesses = m.candidacy.witnesses
		for _, id := range m.candidacy.grantedIDs {
			state.grantedIDs.add(uint8(id))
		}
	}
	for id, level := range witnesses {
		state.provedIDs.add(uint8(id))
		if level == pb.ProofLevel_PROOF_LEVEL_CONFIRMED {
			state.confirmedIDs.add(uint8(id))
		}
	}
	return state
}

// decodeMachine uses literals without field names, so that it fails to compile if a field is added.
func decodeMachine(state machineState, replicaID uint8, descriptor *pb.Descriptor) *Machine {
	m := &Machine{uint64(replicaID), currentRunNonce, state.isConfirmed, nil, nil}
	if !state.isPolling && !state.isCandidate {
		return m
	}
	witnesses := witnessSet{}
	for id := range state.provedIDs.iterateElements {
		witnesses[uint64(id)] = pb.ProofLevel_PROOF_LEVEL_STORE
	}
	for id := range state.confirmedIDs.iterateElements {
		witnesses[uint64(id)] = pb.ProofLevel_PROOF_LEVEL_CONFIRMED
	}
	if state.isPolling {
		m.poll = &termPoll{descriptor, witnesses, uint64(state.term)}
		return m
	}
	grantedIDs := make([]uint64, 0, maxReplicaCount)
	for id := range state.grantedIDs.iterateElements {
		grantedIDs = append(grantedIDs, uint64(id))
	}
	m.candidacy = &candidacy{uint64(state.term), grantedIDs, int(state.askedCount), witnesses}
	return m
}

// replicaState is one replica, and its messages in the network.
type replicaState struct {
	machine           machineState
	term, candidateID uint8
	log               bitSet
	isLeader          bool
	// isVoteUnsynced is true of a candidate whose term and vote are not on its disk yet.
	isVoteUnsynced bool
	// isStoreUnproved and isRolledBack last until the replica is confirmed.
	isStoreUnproved, isRolledBack bool
	// acknowledgedEntries are the uncommitted entries for which their leader counts this replica.
	acknowledgedEntries bitSet
	// confirmingEntries contain the nonce of the current run.
	confirmingEntries bitSet
	// acknowledgedReadTerms are the terms whose deposed leaders count this replica for a ReadIndex.
	acknowledgedReadTerms bitSet
	// checkRecipientIDs were sent a check request of the current candidacy.
	checkRecipientIDs bitSet
	// responderIDs holds, by proof level and term, the senders of the responses in the network that
	// belong to the current poll or candidacy.
	responderIDs [pb.ProofLevel_PROOF_LEVEL_CONFIRMED + 1][maxTerm + 1]bitSet
	// voteRequests and earlierVoteRequests hold, by term, the last entries named in the vote requests
	// of the current run and of earlier runs.
	voteRequests, earlierVoteRequests [maxTerm + 1]bitSet
}

// groupState is one state of the search.
type groupState struct {
	// replicas is indexed by replica ID.
	replicas [maxReplicaCount + 1]replicaState
	// leaderLogs holds, by term, the final log of its leader. It is empty if there was none.
	leaderLogs [maxTerm + 1]bitSet
	// committedEntries were committed by the leaders of their own terms.
	committedEntries                        bitSet
	campaignCount, entryCount, restartCount uint8
	hasUndetectedRollback                   bool
	hasTwoLeadersInTerm                     bool
}

// getLogThrough returns the log that ends with entryID.
func (s *groupState) getLogThrough(entryID uint8) bitSet {
	return s.leaderLogs[getEntryTerm(entryID)] & (1<<(entryID+1) - 1)
}

func (s *groupState) listEntries() (entries bitSet) {
	for _, log := range s.leaderLogs {
		entries |= log
	}
	return entries
}

// canonicalize renumbers the replicas of equal roles in the order of keys that do not depend on IDs.
// The result is always a permutation of s. Equal keys can only leave equivalent states unmerged.
func (s *groupState) canonicalize(members []*pb.Replica) {
	var keys [maxReplicaCount + 1]uint64
	oldIDs := make([]uint8, 0, maxReplicaCount)
	for _, member := range members {
		id := uint8(member.ReplicaId)
		keys[id] = uint64(member.Role)<<56 | s.computeSortKey(id, len(members))>>8
		oldIDs = append(oldIDs, id)
	}
	slices.SortFunc(oldIDs, func(a, b uint8) int { return cmp.Compare(keys[a], keys[b]) })
	var newIDs [maxReplicaCount + 1]uint8
	for index, oldID := range oldIDs {
		newIDs[oldID] = uint8(index + 1)
	}
	renumberSet := func(ids bitSet) (renumbered bitSet) {
		for id := range ids.iterateElements {
			renumbered.add(newIDs[id])
		}
		return renumbered
	}
	oldReplicas := s.replicas
	for _, oldID := range oldIDs {
		r := &s.replicas[newIDs[oldID]]
		*r = oldReplicas[oldID]
		if r.candidateID != noCandidate {
			r.candidateID = newIDs[r.candidateID]
		}
		for level := range r.responderIDs {
			for term, ids := range r.responderIDs[level] {
				r.responderIDs[level][term] = renumberSet(ids)
			}
		}
		r.checkRecipientIDs = renumberSet(r.checkRecipientIDs)
		r.machine.grantedIDs = renumberSet(r.machine.grantedIDs)
		r.machine.provedIDs = renumberSet(r.machine.provedIDs)
		r.machine.confirmedIDs = renumberSet(r.machine.confirmedIDs)
	}
}

// computeSortKey hashes the state of a replica, and its relations to the others.
func (s *groupState) computeSortKey(id uint8, replicaCount int) uint64 {
	r := &s.replicas[id]
	key := hashBytes(
		packFlags(r.machine.isConfirmed, r.machine.isPolling, r.machine.isCandidate, r.isLeader, r.isVoteUnsynced, r.isStoreUnproved, r.isRolledBack),
		packFlags(r.candidateID == 0, r.candidateID == noCandidate, r.candidateID == id),
		r.machine.term, r.term, uint8(r.machine.provedIDs.countElements()), uint8(r.machine.grantedIDs.countElements()),
		uint8(r.log), uint8(r.acknowledgedEntries), uint8(r.confirmingEntries), uint8(r.acknowledgedReadTerms),
		uint8(r.voteRequests[2]), uint8(r.voteRequests[3]), uint8(r.earlierVoteRequests[2]), uint8(r.earlierVoteRequests[3]))
	for otherID := 1; otherID <= replicaCount; otherID++ {
		other := &s.replicas[otherID]
		if m := &other.machine; m.isPolling || m.isCandidate {
			flags := packFlags(m.isPolling, other.isStoreUnproved, other.isRolledBack, int(r.candidateID) == otherID, m.grantedIDs.contains(id))
			relation := hashBytes(flags, other.term, uint8(other.log))
			for _, idsByTerm := range other.responderIDs {
				relation *= hashBytes(packFlags(idsByTerm[1].contains(id), idsByTerm[2].contains(id), idsByTerm[3].contains(id))) | 1
				relation = bits.RotateLeft64(relation, 29)
			}
			key += relation
		}
	}
	return key
}

func packFlags(flags ...bool) (packed uint8) {
	for index, isSet := range flags {
		if isSet {
			packed |= 1 << index
		}
	}
	return packed
}

// hashBytes has no random seed, so that the number of states is the same in every run.
func hashBytes(values ...uint8) (hash uint64) {
	for _, value := range values {
		hash = bits.RotateLeft64((hash+uint64(value)+1)*0x9e3779b97f4a7c15, 29)
	}
	return hash
}
