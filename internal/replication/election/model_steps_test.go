package election

import (
	"fmt"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// step is one atomic event at the replica with id. Each kind uses only some of the other fields.
type step struct {
	kind                      stepKind
	id, peerID, term, entryID uint8
}

type stepKind uint8

const (
	stepCampaign stepKind = iota
	stepSyncVote
	stepVote
	stepFinishCheck
	stepPropose
	stepAppend
	stepConfirm
	stepCrash
	stepUnprovedRollback
	stepUndetectedRollback
	stepFinishPoll
	stepAttest
)

// stepDefinitions has formats whose arguments are the id, peerID, term and entryID of a step.
var stepDefinitions = [...]struct {
	apply  func(*model, step)
	format string
}{
	stepCampaign:           {(*model).startCampaign, "%[1]d campaigns"},
	stepSyncVote:           {(*model).syncOwnVote, "%[1]d syncs its own vote"},
	stepVote:               {(*model).deliverVoteRequest, "%d receives a vote request of %d for term %d with last entry %d"},
	stepFinishCheck:        {(*model).finishCheck, "%[1]d receives its check responses"},
	stepPropose:            {(*model).proposeEntry, "%[1]d proposes entry %[4]d"},
	stepAppend:             {(*model).deliverAppend, "%[1]d receives entry %[4]d"},
	stepConfirm:            {(*model).applyEntries, "%[1]d applies its committed entries"},
	stepCrash:              {(*model).crashReplica, "%[1]d crashes and restarts"},
	stepUnprovedRollback:   {(*model).rollBackReplica, "%d restarts unproved, rolled back to vote %d in term %d and last entry %d"},
	stepUndetectedRollback: {(*model).rollBackReplica, "%d restarts as if proved, rolled back to vote %d in term %d and last entry %d"},
	stepFinishPoll:         {(*model).finishPoll, "%[1]d finishes its poll with the responses up to term %[3]d"},
	stepAttest:             {(*model).attestReplica, "%[1]d is attested truthfully"},
}

func (e step) String() string {
	return fmt.Sprintf(stepDefinitions[e.kind].format, e.id, e.peerID, e.term, e.entryID)
}

// listSteps appends to steps every event that can happen to the replica with id.
func (m *model) listSteps(steps []step, id uint8) []step {
	r := &m.replicas[id]
	if m.restartCount < m.bounds.restartCount {
		steps = m.listRestartSteps(steps, id)
	}
	if m.bounds.hasAttestation && !r.machine.isConfirmed && !r.isRolledBack {
		steps = append(steps, step{kind: stepAttest, id: id})
	}
	if r.machine.isPolling {
		for term := uint8(initialTerm); term <= maxTerm; term++ {
			steps = append(steps, step{kind: stepFinishPoll, id: id, term: term})
		}
		return steps
	}
	if r.checkRecipientIDs != 0 {
		steps = append(steps, step{kind: stepFinishCheck, id: id})
	}
	if !r.isLeader && r.term < maxTerm && m.campaignCount < m.bounds.campaignCount {
		steps = append(steps, step{kind: stepCampaign, id: id})
	}
	if r.isVoteUnsynced {
		steps = append(steps, step{kind: stepSyncVote, id: id})
	}
	if !r.machine.isConfirmed {
		steps = append(steps, step{kind: stepConfirm, id: id})
	}
	nextEntryID := max(makeEntryID(r.term, 0), r.log.findHighest()+1)
	if r.isLeader && getEntryTerm(nextEntryID) == r.term && m.entryCount < m.bounds.entryCount {
		steps = append(steps, step{kind: stepPropose, id: id, entryID: nextEntryID})
	}
	for entryID := range m.listEntries().iterateElements {
		if entryID != 0 && getEntryTerm(entryID) >= r.term {
			steps = append(steps, step{kind: stepAppend, id: id, entryID: entryID})
		}
	}
	for peerID := range m.listPeers(id).iterateElements {
		peer := &m.replicas[peerID]
		for term := r.term; term <= maxTerm; term++ {
			for entryID := range (peer.voteRequests[term] | peer.earlierVoteRequests[term]).iterateElements {
				steps = append(steps, step{kind: stepVote, id: id, peerID: peerID, term: term, entryID: entryID})
			}
		}
	}
	return steps
}

// listRestartSteps includes a rollback to every combination of a term that has begun, a vote for one
// of its candidates or none, and a log that exists. That covers every copy of the replica's disk.
func (m *model) listRestartSteps(steps []step, id uint8) []step {
	steps = append(steps, step{kind: stepCrash, id: id})
	for term := uint8(initialTerm); term <= maxTerm; term++ {
		var candidateIDs bitSet
		for peerID := range m.replicaIDs.iterateElements {
			if peer := &m.replicas[peerID]; peer.voteRequests[term]|peer.earlierVoteRequests[term] != 0 {
				candidateIDs.add(peerID)
			}
		}
		if term != initialTerm && candidateIDs == 0 {
			break
		}
		candidateIDs.add(0)
		for candidateID := range candidateIDs.iterateElements {
			for entryID := range m.listEntries().iterateElements {
				if getEntryTerm(entryID) > term {
					break
				}
				steps = append(steps, step{stepUnprovedRollback, id, candidateID, term, entryID})
				if !m.hasUndetectedRollback {
					steps = append(steps, step{stepUndetectedRollback, id, candidateID, term, entryID})
				}
			}
		}
	}
	return steps
}

// callMachine runs the production code on the machine of the replica with id.
func (m *model) callMachine(id uint8, call func(*Machine, LocalState)) {
	r := &m.replicas[id]
	vote := Vote{Term: uint64(r.term), CandidateID: uint64(r.candidateID)}
	if r.candidateID == noCandidate {
		vote.CandidateID = NoCandidateID
	}
	machine := decodeMachine(r.machine, id, m.descriptor)
	call(machine, LocalState{Descriptor: m.descriptor, Vote: vote, IsStoreProved: !r.isStoreUnproved})
	r.machine = encodeMachine(machine)
}

// becomeFollower also syncs the vote, as the log write for any later message does.
func (m *model) becomeFollower(id, term uint8) {
	r := &m.replicas[id]
	if r.isLeader {
		for peerID := range m.replicaIDs.iterateElements {
			m.replicas[peerID].acknowledgedEntries &^= (1<<maxEntriesPerTerm - 1) << makeEntryID(r.term, 0)
			m.replicas[peerID].acknowledgedReadTerms &^= 1 << r.term
		}
	}
	if r.machine.isCandidate {
		m.callMachine(id, func(machine *Machine, _ LocalState) { machine.EndCandidacy() })
	}
	if term > r.term {
		r.term = term
		r.candidateID = 0
	}
	r.isLeader = false
	r.isVoteUnsynced = false
	r.checkRecipientIDs = 0
	clear(r.responderIDs[:])
}

func (m *model) startCampaign(e step) {
	r := &m.replicas[e.id]
	previous := *r
	m.campaignCount++
	m.becomeFollower(e.id, r.term+1)
	r.candidateID = e.id
	r.isVoteUnsynced = true
	r.voteRequests[r.term].add(r.log.findHighest())
	m.callMachine(e.id, func(machine *Machine, _ LocalState) { machine.StartCandidacy(uint64(r.term)) })
	if !m.bounds.hasSlowSyncs {
		m.syncOwnVote(e)
	}
	// The check responses of the previous candidacy arrive late.
	m.deliverCheckResponses(e.id, previous)
}

func (m *model) syncOwnVote(e step) {
	r := &m.replicas[e.id]
	r.isVoteUnsynced = false
	m.deliverToCandidate(e.id, (*Machine).RecordVote, &pb.Message{FromReplicaId: uint64(e.id), Term: uint64(r.term), Nonce: currentRunNonce})
}

func (m *model) deliverVoteRequest(e step) {
	r := &m.replicas[e.id]
	if e.term > r.term {
		m.becomeFollower(e.id, e.term)
	}
	if (r.candidateID != 0 && r.candidateID != e.peerID) || e.entryID < r.log.findHighest() {
		return
	}
	r.candidateID = e.peerID
	vote := &pb.Message{FromReplicaId: uint64(e.id), Term: uint64(e.term), Nonce: earlierRunNonce}
	if m.replicas[e.peerID].voteRequests[e.term].contains(e.entryID) {
		vote.Nonce = currentRunNonce
	}
	m.deliverToCandidate(e.peerID, (*Machine).RecordVote, vote)
}

// sendResponses follows every step. Each replica responds to every term request and check request,
// so that the network holds every response that it could have given so far.
func (m *model) sendResponses() {
	for id := range m.replicaIDs.iterateElements {
		r := &m.replicas[id]
		for peerID := range r.checkRecipientIDs.iterateElements {
			m.sendResponse(id, peerID, (*Machine).HandleVoteCheckRequest)
		}
		if r.machine.isPolling {
			for peerID := range m.listPeers(id).iterateElements {
				m.sendResponse(id, peerID, (*Machine).HandleTermRequest)
			}
		}
	}
}

// responseInputs is everything that a response depends on.
type responseInputs struct {
	machine                                     machineState
	requesterID, requestTerm, term, candidateID uint8
	isTermRequest, isStoreUnproved              bool
}

func (m *model) sendResponse(requesterID, id uint8, handle func(*Machine, *pb.Message, LocalState) *pb.Message) {
	requester := &m.replicas[requesterID]
	r := &m.replicas[id]
	inputs := responseInputs{r.machine, requesterID, requester.term, r.term, r.candidateID, requester.machine.isPolling, r.isStoreUnproved}
	response, isCached := m.responseCache[inputs]
	if !isCached {
		request := &pb.Message{FromReplicaId: uint64(requesterID), Term: uint64(requester.term), Nonce: currentRunNonce}
		m.callMachine(id, func(machine *Machine, local LocalState) { response = handle(machine, request, local) })
		m.responseCache[inputs] = response
	}
	if response != nil {
		requester.responderIDs[response.ProofLevel][response.Term].add(id)
	}
}

// iterateResponses yields the responses to r that the network holds. It reuses one message.
func (r *replicaState) iterateResponses(yield func(*pb.Message) bool) {
	response := &pb.Message{Nonce: currentRunNonce}
	for level, idsByTerm := range r.responderIDs {
		for term, ids := range idsByTerm {
			for id := range ids.iterateElements {
				response.FromReplicaId = uint64(id)
				response.Term = uint64(term)
				response.ProofLevel = pb.ProofLevel(level)
				if !yield(response) {
					return
				}
			}
		}
	}
}

func (m *model) deliverCheckResponses(id uint8, requester replicaState) {
	for response := range requester.iterateResponses {
		m.deliverToCandidate(id, (*Machine).HandleVoteCheckResponse, response)
	}
}

// finishCheck leaves the responses in the network unless they elect the candidate.
func (m *model) finishCheck(e step) {
	previous := m.replicas[e.id]
	m.deliverCheckResponses(e.id, previous)
	if !m.replicas[e.id].isLeader {
		m.replicas[e.id] = previous
	}
}

func (m *model) deliverToCandidate(id uint8, handle func(*Machine, *pb.Message, LocalState) Tally, response *pb.Message) {
	var tally Tally
	m.callMachine(id, func(machine *Machine, local LocalState) { tally = handle(machine, response, local) })
	var voterIDs bitSet
	for _, voterID := range tally.VoterIDs {
		voterIDs.add(uint8(voterID))
	}
	r := &m.replicas[id]
	switch {
	case tally.IsElected && m.isQuorum(r.term, voterIDs):
		m.callMachine(id, func(machine *Machine, _ LocalState) { machine.EndCandidacy() })
		m.hasTwoLeadersInTerm = m.leaderLogs[r.term] != 0
		m.leaderLogs[r.term] = r.log
		r.isLeader = true
		r.checkRecipientIDs = 0
		clear(r.responderIDs[:])
	case tally.CheckRequest != nil:
		r.checkRecipientIDs |= voterIDs &^ (1 << id)
	}
}

// proposeEntry appends an entry that is both a write and a confirmation of every replica that can
// have asked for one.
func (m *model) proposeEntry(e step) {
	m.entryCount++
	m.leaderLogs[getEntryTerm(e.entryID)].add(e.entryID)
	for id := range m.replicaIDs.iterateElements {
		if r := &m.replicas[id]; !r.machine.isPolling && !r.machine.isConfirmed {
			r.confirmingEntries.add(e.entryID)
		}
	}
	m.replicas[e.id].isVoteUnsynced = false
	m.replicas[e.id].log.add(e.entryID)
	m.acknowledgeEntries(e)
}

func (m *model) deliverAppend(e step) {
	r := &m.replicas[e.id]
	term := getEntryTerm(e.entryID)
	if r.isLeader && r.term == term {
		return
	}
	m.becomeFollower(e.id, term)
	if !r.log.contains(e.entryID) {
		r.log = m.getLogThrough(e.entryID)
	}
	if m.hasRunningLeader(term) {
		m.acknowledgeEntries(e)
	}
}

// acknowledgeEntries commits those entries through e.entryID, of its term, that now have a quorum.
func (m *model) acknowledgeEntries(e step) {
	for entryID := makeEntryID(getEntryTerm(e.entryID), 0); entryID <= e.entryID; entryID++ {
		if m.committedEntries.contains(entryID) {
			continue
		}
		m.replicas[e.id].acknowledgedEntries.add(entryID)
		if m.isQuorum(getEntryTerm(entryID), m.selectReplicas(func(r *replicaState) bool { return r.acknowledgedEntries.contains(entryID) })) {
			m.committedEntries.add(entryID)
		}
	}
	for id := range m.replicaIDs.iterateElements {
		m.replicas[id].acknowledgedEntries &^= m.committedEntries
	}
}

func (m *model) applyEntries(e step) {
	r := &m.replicas[e.id]
	var applicableEntries bitSet
	for entryID := range m.committedEntries.iterateElements {
		applicableEntries |= m.getLogThrough(entryID) & r.log
	}
	confirmation := &pb.Confirmation{Nonces: []uint64{earlierRunNonce}}
	if applicableEntries&r.confirmingEntries != 0 {
		confirmation.Nonces = append(confirmation.Nonces, currentRunNonce)
	}
	m.callMachine(e.id, func(machine *Machine, _ LocalState) { machine.ApplyConfirmation(confirmation) })
	if r.machine.isConfirmed {
		r.confirmingEntries = 0
		r.isStoreUnproved = false
		r.isRolledBack = false
	}
}

func (m *model) attestReplica(e step) {
	m.callMachine(e.id, func(machine *Machine, _ LocalState) { machine.Confirm() })
	m.replicas[e.id].confirmingEntries = 0
}

func (m *model) crashReplica(e step) {
	r := &m.replicas[e.id]
	wasVoteUnsynced := r.isVoteUnsynced
	m.restartCount++
	m.becomeFollower(e.id, r.term)
	if wasVoteUnsynced {
		r.term--
		r.candidateID = noCandidate
	}
	for term := range r.voteRequests {
		r.earlierVoteRequests[term] |= r.voteRequests[term]
		r.voteRequests[term] = 0
	}
	r.confirmingEntries = 0
	machine := NewMachine(uint64(e.id), currentRunNonce, m.descriptor)
	// The responses to a poll from before the initial state arrive late.
	for peerID := range m.listPeers(e.id).iterateElements {
		machine.HandleTermResponse(&pb.Message{
			FromReplicaId: uint64(peerID), Term: initialTerm, Nonce: earlierRunNonce, ProofLevel: pb.ProofLevel_PROOF_LEVEL_CONFIRMED,
		})
	}
	r.machine = encodeMachine(machine)
}

func (m *model) rollBackReplica(e step) {
	m.crashReplica(e)
	r := &m.replicas[e.id]
	r.term = e.term
	r.candidateID = e.peerID
	r.log = m.getLogThrough(e.entryID)
	r.isRolledBack = true
	r.isStoreUnproved = e.kind == stepUnprovedRollback
	if e.kind == stepUndetectedRollback {
		m.hasUndetectedRollback = true
	}
}

// finishPoll delivers the responses up to e.term, and leaves them in the network unless they suffice.
func (m *model) finishPoll(e step) {
	r := &m.replicas[e.id]
	previous := *r
	var vote Vote
	var isFinished bool
	m.callMachine(e.id, func(machine *Machine, local LocalState) {
		for response := range previous.iterateResponses {
			if response.Term <= uint64(e.term) {
				machine.HandleTermResponse(response)
			}
		}
		vote, isFinished = machine.FinishPoll(local)
	})
	if !isFinished {
		*r = previous
		return
	}
	r.term = uint8(vote.Term)
	r.candidateID = uint8(min(vote.CandidateID, noCandidate))
	clear(r.responderIDs[:])
}

// acknowledgeStaleReads follows every step. A leader starts a ReadIndex as soon as a later leader has
// committed an entry, and each replica acknowledges it as soon as its term allows.
func (m *model) acknowledgeStaleReads() {
	for term := uint8(initialTerm); term < getEntryTerm(m.committedEntries.findHighest()); term++ {
		if !m.hasRunningLeader(term) {
			continue
		}
		for id := range m.replicaIDs.iterateElements {
			if r := &m.replicas[id]; !r.machine.isPolling && r.term <= term {
				r.acknowledgedReadTerms.add(term)
			}
		}
	}
}
