package followercommit

import (
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"testing"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// The model runs Tracker around an abstract Raft group, and visits every reachable state. Appends and elections are atomic.
// An acknowledgment is never forgotten, so any replica can receive it at any later time, or never.
// Replicas 0 to 2 are the initial voters. A change of voters replaces replica 2 by replica 3.
const (
	maxReplicaCount = 4
	maxLogLength    = 4
	maxTerm         = 3

	oldVoters replicaSet = 0b0111
	newVoters replicaSet = 0b1011
)

type replicaSet uint8

func (s replicaSet) contains(replica int) bool { return s&(1<<replica) != 0 }

type entryKind uint8

const (
	kindWrite entryKind = iota + 1
	kindEnterJoint
	kindLeaveJoint
	// After kindSplit, another group may overwrite the key.
	kindSplit
)

type modelEntry struct {
	term uint8
	kind entryKind
}

type modelLog struct {
	length  uint8
	entries [maxLogLength]modelEntry
}

func (l modelLog) FindTerm(index uint64) uint64 {
	if index == 0 || index > uint64(l.length) {
		return 0
	}
	return uint64(l.entries[index-1].term)
}

func (l modelLog) HistoryDigest(index uint64) (digest uint64) {
	for _, entry := range l.entries[:index] {
		digest = digest<<8 | uint64(entry.term)<<4 | uint64(entry.kind)
	}
	return digest
}

func (l modelLog) MayBeHostCommand(index uint64) bool { return l.entries[index-1].kind != kindWrite }

func (l modelLog) truncate(length uint8) modelLog {
	clear(l.entries[length:])
	l.length = length
	return l
}

func (l modelLog) isPrefixOf(other modelLog) bool {
	return l.length <= other.length && other.truncate(l.length) == l
}

func (l modelLog) isAheadOf(other modelLog) bool {
	lastTerm, otherLastTerm := l.FindTerm(uint64(l.length)), other.FindTerm(uint64(other.length))
	return lastTerm > otherLastTerm || lastTerm == otherLastTerm && l.length > other.length
}

// findLast returns the index of the last entry with one of kinds, or 0.
func (l modelLog) findLast(kinds ...entryKind) uint8 {
	index := l.length
	for index > 0 && !slices.Contains(kinds, l.entries[index-1].kind) {
		index--
	}
	return index
}

// modelReplica applies each entry as it learns of its commit, except in commitAsFollower.
type modelReplica struct {
	term, commitIndex uint8
	isLeader          bool
	log               modelLog
	// acknowledgedIndexes has the highest acknowledged index by term.
	acknowledgedIndexes [maxTerm + 1]uint8
}

// findVoters returns both halves of the applied configuration.
func (r *modelReplica) findVoters() (outgoing, incoming replicaSet) {
	switch applied := r.log.truncate(r.commitIndex); {
	case applied.findLast(kindLeaveJoint) != 0:
		return newVoters, newVoters
	case applied.findLast(kindEnterJoint) != 0:
		return oldVoters, newVoters
	}
	return oldVoters, oldVoters
}

func (r *modelReplica) isQuorum(members replicaSet) bool {
	outgoing, incoming := r.findVoters()
	return bits.OnesCount8(uint8(members&outgoing)) >= 2 && bits.OnesCount8(uint8(members&incoming)) >= 2
}

func (r *modelReplica) isVoter(replica int) bool {
	outgoing, incoming := r.findVoters()
	return (outgoing | incoming).contains(replica)
}

func (r *modelReplica) hasUnappliedHostCommand() bool {
	return r.log.findLast(kindEnterJoint, kindLeaveJoint, kindSplit) > r.commitIndex
}

func (r *modelReplica) buildDescriptor() *pb.Descriptor {
	outgoing, incoming := r.findVoters()
	descriptor := new(pb.Descriptor)
	for replica := range maxReplicaCount {
		role := pb.Role_ROLE_LEARNER
		switch {
		case (outgoing & incoming).contains(replica):
			role = pb.Role_ROLE_VOTER
		case outgoing.contains(replica):
			role = pb.Role_ROLE_OUTGOING_VOTER
		case incoming.contains(replica):
			role = pb.Role_ROLE_INCOMING_VOTER
		}
		descriptor.Replicas = append(descriptor.Replicas, &pb.Replica{ReplicaId: uint64(replica), Role: role})
	}
	return descriptor
}

type modelState struct {
	replicas [maxReplicaCount]modelReplica
	// leaderLogs has the log of the leader of each term, and committed the longest log that any replica has applied.
	leaderLogs              [maxTerm + 1]modelLog
	committed               modelLog
	lastTerm, proposalCount uint8
}

func (s *modelState) selectReplicas(matches func(*modelReplica) bool) (selected replicaSet) {
	for replica := range s.replicas {
		if matches(&s.replicas[replica]) {
			selected |= 1 << replica
		}
	}
	return selected
}

type model struct {
	replicaCount               int
	termCount, maxProposals    uint8
	hostCommands               []entryKind // In the order in which a log can have them.
	leaderReadsOnlyCommitIndex bool
	// hasIsolatedLearner lets replica 3 receive only the appends of the first term. It stands for a voter outside the later quorums.
	hasIsolatedLearner bool

	predecessors        map[modelState]modelState
	followerCommits     map[followerInput][]uint8
	queue               []modelState
	current             modelState
	violation           string
	followerCommitCount int
}

// explore returns the first violation with the states that lead to it, or "".
func (m *model) explore() string {
	initial := modelState{lastTerm: 1}
	for replica := range m.replicaCount {
		initial.replicas[replica] = modelReplica{term: 1, isLeader: replica == 0}
	}
	m.predecessors, m.queue = map[modelState]modelState{initial: initial}, []modelState{initial}
	m.followerCommits = map[followerInput][]uint8{}
	for len(m.queue) > 0 && m.violation == "" {
		m.current, m.queue = m.queue[0], m.queue[1:]
		for replica := range m.replicaCount {
			m.checkReads(replica)
			m.elect(replica)
			if m.current.replicas[replica].isLeader {
				m.propose(replica)
				m.replicate(replica)
				m.commitAsLeader(replica)
				continue
			}
			for appliedIndex := range m.current.replicas[replica].commitIndex + 1 {
				m.commitAsFollower(replica, appliedIndex)
			}
		}
	}
	if m.violation == "" {
		return ""
	}
	trace := []string{m.violation}
	for state := m.current; state != initial; state = m.predecessors[state] {
		trace = append(trace, fmt.Sprint(state.replicas[:m.replicaCount]))
	}
	slices.Reverse(trace)
	return strings.Join(trace, "\n")
}

func (m *model) addState(next modelState) {
	if _, found := m.predecessors[next]; !found {
		m.predecessors[next] = m.current
		m.queue = append(m.queue, next)
	}
}

func (m *model) elect(candidate int) {
	r := &m.current.replicas[candidate]
	if !r.isVoter(candidate) {
		return
	}
	eligible := m.current.selectReplicas(func(voter *modelReplica) bool { return !voter.log.isAheadOf(r.log) })
	for voters := replicaSet(1); voters < 1<<m.replicaCount; voters++ {
		if voters&^eligible != 0 || len(m.hostCommands) == 0 && voters&^oldVoters != 0 || !voters.contains(candidate) || !r.isQuorum(voters) {
			continue
		}
		if !m.current.committed.isPrefixOf(r.log) {
			m.violation = fmt.Sprintf("replica %d is elected without the committed entries %v", candidate, m.current.committed)
		}
		if m.current.lastTerm == m.termCount {
			return // One more election is only checked.
		}
		next := m.current
		next.lastTerm++
		next.leaderLogs[next.lastTerm] = r.log
		next.replicas[candidate].acknowledgedIndexes[next.lastTerm] = r.log.length
		for voter := range m.replicaCount {
			if voters.contains(voter) {
				next.replicas[voter].term, next.replicas[voter].isLeader = next.lastTerm, voter == candidate
			}
		}
		m.addState(next)
	}
}

func (m *model) propose(leader int) {
	r := &m.current.replicas[leader]
	if m.current.proposalCount == m.maxProposals {
		return
	}
	kinds := []entryKind{kindWrite}
	// As in the Raft library, a leader first applies the earlier changes, and whatever the leaders before it have appended.
	isCurrent := !r.hasUnappliedHostCommand() && (r.term == 1 || r.log.FindTerm(uint64(r.commitIndex)) == uint64(r.term))
	if i := slices.IndexFunc(m.hostCommands, func(kind entryKind) bool { return r.log.findLast(kind) == 0 }); i >= 0 && isCurrent {
		kinds = append(kinds, m.hostCommands[i])
	}
	for _, kind := range kinds {
		next := m.current
		next.proposalCount++
		log := &next.replicas[leader].log
		log.entries[log.length] = modelEntry{r.term, kind}
		log.length++
		next.leaderLogs[r.term] = *log
		next.replicas[leader].acknowledgedIndexes[r.term] = log.length
		m.addState(next)
	}
}

func (m *model) replicate(leader int) {
	r := &m.current.replicas[leader]
	for follower := range m.replicaCount {
		if m.hasIsolatedLearner && !oldVoters.contains(follower) && r.term > 1 {
			continue
		}
		for index := uint8(1); index <= r.log.length && follower != leader && m.current.replicas[follower].term <= r.term; index++ {
			next := m.current
			f := &next.replicas[follower]
			if sent := r.log.truncate(index); !sent.isPrefixOf(f.log) {
				if !f.log.truncate(f.commitIndex).isPrefixOf(sent) {
					m.violation = fmt.Sprintf("replica %d overwrites a committed entry of replica %d", leader, follower)
				}
				f.log = sent
			}
			f.term, f.isLeader = r.term, false
			f.acknowledgedIndexes[r.term] = max(f.acknowledgedIndexes[r.term], index)
			f.commitIndex = max(f.commitIndex, min(r.commitIndex, index))
			m.addState(next)
		}
	}
}

func (m *model) commit(replica int, index uint8) {
	next := m.current
	next.replicas[replica].commitIndex = index
	switch applied := next.replicas[replica].log.truncate(index); {
	case next.committed.isPrefixOf(applied):
		next.committed = applied
	case !applied.isPrefixOf(next.committed):
		m.violation = fmt.Sprintf("replica %d applies %v, and another one has applied %v", replica, applied, next.committed)
	}
	m.addState(next)
}

func (m *model) commitAsLeader(leader int) {
	r := &m.current.replicas[leader]
	for index := r.commitIndex + 1; index <= r.log.length; index++ {
		holders := m.current.selectReplicas(func(voter *modelReplica) bool { return voter.acknowledgedIndexes[r.term] >= index })
		if r.log.FindTerm(uint64(index)) == uint64(r.term) && r.isQuorum(holders) {
			m.commit(leader, index)
		}
	}
}

// followerInput is all that the commits of a follower depend on.
type followerInput struct {
	follower            modelReplica
	appliedIndex        uint8
	acknowledgedIndexes [maxReplicaCount][maxTerm + 1]uint8
	leaderLogs          [maxTerm + 1]modelLog
}

func (m *model) commitAsFollower(follower int, appliedIndex uint8) {
	input := followerInput{follower: m.current.replicas[follower], appliedIndex: appliedIndex, leaderLogs: m.current.leaderLogs}
	if input.follower.commitIndex == input.follower.log.length {
		return
	}
	for sender, r := range m.current.replicas {
		input.acknowledgedIndexes[sender] = r.acknowledgedIndexes
	}
	indexes, found := m.followerCommits[input]
	if !found {
		indexes = input.listCommitIndexes()
		m.followerCommits[input] = indexes
	}
	for _, index := range indexes {
		m.followerCommitCount++
		m.commit(follower, index)
	}
}

// listCommitIndexes gives the tracker every combination of one acknowledgment from each replica, or none.
func (input *followerInput) listCommitIndexes() (indexes []uint8) {
	r, appliedIndex := &input.follower, input.appliedIndex
	applied := modelReplica{log: r.log, commitIndex: appliedIndex}
	f := Follower{Descriptor: applied.buildDescriptor(), Log: r.log, Term: uint64(r.term), AppliedIndex: uint64(appliedIndex), CommitIndex: uint64(r.commitIndex)}
	tracker := Tracker{byReplicaID: map[uint64]Acknowledgment{}}
	var selectAcknowledgments func(sender int)
	selectAcknowledgments = func(sender int) {
		if sender == maxReplicaCount {
			if index := tracker.FindCommitIndex(f); index > f.CommitIndex && !slices.Contains(indexes, uint8(index)) {
				indexes = append(indexes, uint8(index))
			}
			return
		}
		delete(tracker.byReplicaID, uint64(sender))
		selectAcknowledgments(sender + 1)
		for term, lastIndex := range input.acknowledgedIndexes[sender] {
			for index := f.CommitIndex + 1; index <= uint64(lastIndex); index++ {
				tracker.Record(uint64(sender), Acknowledgment{uint64(term), index, input.leaderLogs[term].HistoryDigest(index)})
				selectAcknowledgments(sender + 1)
			}
		}
	}
	selectAcknowledgments(0)
	return indexes
}

// checkReads requires that a read which arrives at replica now would wait for the last write that any replica has applied.
// Terms only rise, so a quorum that confirms a leader later would also confirm it now.
func (m *model) checkReads(replica int) {
	r := &m.current.replicas[replica]
	readIndex := max(r.commitIndex, r.log.findLast(kindWrite))
	var canRead bool
	if r.isLeader {
		followers := m.current.selectReplicas(func(voter *modelReplica) bool { return voter.term <= r.term })
		canRead = (r.term == 1 || r.log.FindTerm(uint64(r.commitIndex)) == uint64(r.term)) && r.isQuorum(followers)
		if m.leaderReadsOnlyCommitIndex {
			readIndex = r.commitIndex
		}
	} else {
		prefixHolders := m.current.selectReplicas(func(voter *modelReplica) bool { return voter.log.isPrefixOf(r.log) })
		canRead = !r.hasUnappliedHostCommand() && r.isQuorum(prefixHolders)
	}
	committed := m.current.committed
	required := committed.truncate(committed.findLast(kindWrite, kindSplit))
	if canRead && r.log.truncate(r.commitIndex).findLast(kindSplit) == 0 && !required.isPrefixOf(r.log.truncate(readIndex)) {
		m.violation = fmt.Sprintf("a read at replica %d waits for index %d, and misses a write in %v", replica, readIndex, required)
	}
}

func TestModelLosesNoCommitAndServesNoStaleRead(t *testing.T) {
	for name, m := range map[string]*model{
		"elections":           {replicaCount: 4, termCount: 3, maxProposals: 2, hasIsolatedLearner: true},
		"joint":               {replicaCount: 4, termCount: 1, maxProposals: 3, hostCommands: []entryKind{kindEnterJoint, kindLeaveJoint}},
		"joint and elections": {replicaCount: 4, termCount: 2, maxProposals: 2, hostCommands: []entryKind{kindEnterJoint, kindLeaveJoint}},
		"split":               {replicaCount: 3, termCount: 2, maxProposals: 3, hostCommands: []entryKind{kindSplit}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if violation := m.explore(); violation != "" {
				t.Fatal(violation)
			}
			t.Logf("%d states", len(m.predecessors))
			if m.followerCommitCount == 0 {
				t.Error("no follower has committed an entry")
			}
		})
	}
}

func TestModelFindsAStaleReadAtTheCommitIndexOfTheLeader(t *testing.T) {
	m := &model{replicaCount: 3, termCount: 1, maxProposals: 1, leaderReadsOnlyCommitIndex: true}
	if violation := m.explore(); !strings.Contains(violation, "misses a write") {
		t.Errorf("violation is %q, expected a stale read", violation)
	}
}

func TestAcknowledgmentsOfAnotherHistoryCommitNothing(t *testing.T) {
	r := modelReplica{log: modelLog{length: 1, entries: [maxLogLength]modelEntry{{1, kindWrite}}}}
	for digest, expected := range map[uint64]uint64{r.log.HistoryDigest(1): 1, r.log.HistoryDigest(1) + 1: 0} {
		var tracker Tracker
		tracker.Record(0, Acknowledgment{Term: 1, Index: 1, HistoryDigest: r.log.HistoryDigest(1)})
		tracker.Record(1, Acknowledgment{Term: 1, Index: 1, HistoryDigest: digest})
		if actual := tracker.FindCommitIndex(Follower{Descriptor: r.buildDescriptor(), Log: r.log, Term: 1}); actual != expected {
			t.Errorf("commit index with digest %x is %d, expected %d", digest, actual, expected)
		}
	}
}
